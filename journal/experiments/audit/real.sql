create table tellers(w int primary key, seq bigint not null);
create table accounts(id bigint primary key, balance bigint not null check (balance>=0));
create table postings(id bigint primary key, amount bigint not null, ref bigserial unique, account bigint references accounts, at timestamptz default now());
create table holds(id bigint primary key, amount bigint not null);
create table scratch(id int primary key, gen int);
create table notes(gen bigint);
create table rates(id int primary key, v bigint);
create table quiet(w int primary key, n bigint);
create table rare(w int primary key, n bigint);
create unlogged table huge(n bigint);
create table never(id int primary key);
create table big(id int primary key, gen bigint, pad text);
create table bulk(id bigint primary key, gen bigint, pad text);
insert into quiet select g,0 from generate_series(0,35) g;
insert into rare table quiet;
insert into never select generate_series(1,10);
insert into big select g,0,md5(g::text) from generate_series(1,:big) g;
insert into tellers select g,0 from generate_series(0,35) g;
insert into accounts select w*1000000000::bigint+k,0 from generate_series(0,35) w, generate_series(0,49) k;
insert into rates select g,g from generate_series(1,200000) g;
create view total as select sum(balance) from accounts;
create function step(me int,n bigint) returns pg_lsn language plpgsql as $$
#variable_conflict use_variable
declare b bigint:=me*1000000000::bigint; begin
 if me=32 then
  case n%10
  when 1 then execute format('alter table accounts add column c int default %s',n);
  when 2 then alter table accounts rename column c to d;
  when 3 then create table extra(id int primary key, gen bigint); insert into extra select g,n from generate_series(1,100) g;
  when 4 then create index scratch_gen on scratch(gen);
  when 5 then alter table accounts drop column d;
  when 6 then drop table extra; drop index scratch_gen;
  when 7 then if n%20=7 then alter table rates alter column v type bigint using v+1000; end if;
  else null; end case;
  if n%2=0 then insert into scratch values(-1,-1); truncate scratch, notes; insert into scratch select g,n from generate_series(1,50) g; else update scratch set gen=n; end if;
  insert into notes values(n),(n);
  update rates set v=v+1 where id=1;
 end if;
 if me=33 then
  update big set gen=n where id%2=0;
  begin update big set gen=-1 where id%10=0; insert into bulk values(-1,-1); raise division_by_zero; exception when division_by_zero then null; end;
  delete from bulk;
  insert into bulk select n*10000000+g,n,md5(g::text) from generate_series(1,(select count(*) from big)/2*case when n in (table huge) then 50 else 1 end) g;
  update big set gen=n where id%2=1;
 end if;
 if n%97=0 then update quiet set n=step.n where w=me; end if;
 if n%1999=0 or me=32 and n%3=0 then update rare set n=step.n where w=me; end if;
 update tellers set seq=n where w=me and seq=n-1; if not found then raise 'out of step'; end if;
 update accounts set balance=balance+n where id=b+n%50;
 insert into postings(id,amount,account) values(b+n,n,b+n%50);
 insert into holds values(b+n,n); delete from holds where id=b+n-20;
 return pg_current_wal_insert_lsn(); end $$;
