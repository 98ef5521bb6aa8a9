-- The source: about 150 tables in 11 schemas. Every table has the columns id and v, and most get others while the test runs.
create schema bank;
create schema scratch17;
create schema scratch18;

create table bank.tellers (id bigint primary key, v bigint not null);
insert into bank.tellers select g, 0 from generate_series(0, 23) g;
create table bank.branches (id bigint primary key, v bigint not null check (v >= 0));
insert into bank.branches select g, g from generate_series(0, 9) g;
create table bank.quiet (id bigint primary key, v bigint);
insert into bank.quiet table bank.tellers;
create table bank.holds (id bigint primary key, v bigint not null, branch bigint references bank.branches);
create table bank.journal (id bigint primary key, v bigint not null, serial bigserial unique);
create table bank.events (id bigint, v bigint, at timestamptz default now());
create index on bank.events (id);
create table bank.documents (id bigint primary key, v bigint, body text);
alter table bank.documents alter body set storage external;
create table bank.closable (id bigint primary key, v bigint);
create table bank.bulk (id bigint primary key, v bigint, pad text);
insert into bank.bulk select g, 0, md5(g::text) from generate_series(1, 100000) g;
create table bank.batch (id bigint primary key, v bigint);

create table bank.accounts (id bigint primary key, v bigint not null, owner varchar(20)) partition by range (id);
create table bank.postings (id bigint, day int, v bigint, account bigint, at timestamptz default now(), primary key (id, day))
  partition by list (day);
create table bank.postings_0 partition of bank.postings for values in (0);

do $$ begin
  for i in 0..31 loop
    execute format('create table bank.accounts_%s partition of bank.accounts for values from (%s) to (%s)', i, i * 50, i * 50 + 50);
  end loop;
  for department in 0..7 loop
    execute format('create schema dept%s', department);
    for book in 0..11 loop
      execute format('create table dept%s.book%s (id bigint primary key, v int, memo varchar(20))', department, book);
      execute format('insert into dept%s.book%s select g, g from generate_series(1, 20) g', department, book);
    end loop;
  end loop;
end $$;
insert into bank.accounts select g, 1000, 'owner ' || g from generate_series(0, 1599) g;

-- {whether the table exists, its rows, their hash}
create function public.digest_of(name text, columns text, condition text) returns bigint[] language plpgsql as $$
declare result bigint[] := '{0,0,0}';
begin
  if to_regclass(name) is not null then
    execute format('select array[1, c, h] from (select %s from %s t where %s) d', columns, name, condition) into result;
  end if;
  return result;
end $$;
