ALTER TABLE tidemark_data.channel ADD unnoted_after int8, ADD unnoted_up_to int8, ADD unnoted_sum int8;
