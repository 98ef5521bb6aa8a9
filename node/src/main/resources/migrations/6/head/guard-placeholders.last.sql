-- Format 5 has only the event trigger on grants.
SELECT tidemark_data.guard_placeholders()
