-- PostgreSQL alone: is a Stream Abort ('A') sent for a savepoint that was spilled, then streamed, then rolled back?
create table t(id int primary key, v text); create publication p for table t;
select 1 from pg_create_logical_replication_slot('s','pgoutput');
begin; insert into t values (0,'kept'); savepoint a;
insert into t select g,'rolled back' from generate_series(1,20000) g;
select pg_current_wal_insert_lsn() as mid \gset
insert into t select g,'rolled back' from generate_series(20001,20000+:more) g;
rollback to a; commit;
set logical_decoding_work_mem='1MB';
select 'from the start' as how, chr(get_byte(data,0)) as message, count(*) from pg_logical_slot_peek_binary_changes('s',null,null,'proto_version','2','publication_names','p','streaming','on') group by 2 order by 2;
select 1 from pg_replication_slot_advance('s',:'mid');
select 'from inside' as how, chr(get_byte(data,0)) as message, count(*) from pg_logical_slot_peek_binary_changes('s',null,null,'proto_version','2','publication_names','p','streaming','on') group by 2 order by 2;
select 1 from pg_drop_replication_slot('s'); drop table t; drop publication p;
