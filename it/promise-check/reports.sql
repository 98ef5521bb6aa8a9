-- What reports are built on, owned by an ordinary role. Each transaction of the Calendar rewrites all of it for its day.
create schema reports authorization bookkeeper;
grant usage on schema bank to bookkeeper;
grant select on bank.branches to bookkeeper;
set role bookkeeper;
create view reports.today as select 0 + v as day from bank.branches where id = 0;
create function reports.day() returns bigint stable language sql as 'select 0 + v from bank.branches where id = 0';
create table reports.days (id int primary key);
insert into reports.days select generate_series(1, 1000);
alter table reports.days enable row level security;
create policy so_far on reports.days using (id <= 0);
create table reports.even (id int primary key);
grant usage on schema reports to reader;
grant select on all tables in schema reports to reader;
