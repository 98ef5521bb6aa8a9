# savepoints.py KIT FOLDER PORT 15|18 SECONDS SEED: random large transactions with nested savepoints, across new walsenders. Compares after each.
import sys
import os
import time
import random
import subprocess as sp
import collections

kit, d, port, v, secs, seed = sys.argv[1:]
R = random.Random(int(seed))
did = collections.Counter()


def m(i, *a, run=sp.run, **k):
    e = dict(
        os.environ,
        AUDIT_KIT=kit,
        AUDIT_KIND='lone',
        AUDIT_PORT=port,
        AUDIT_BIG='40000',
        AUDIT_CHANNELS='4',
        AUDIT_BUFFERS='256MB',
        AUDIT_INDEX=str(i),
        AUDIT_LOG=f'{d}/log/{i}',
        AUDIT_DISK=f'{d}/disk/{i}',
        AUDIT_WORK=f'{d}/run/{i}',
    )
    if (i, v) == (1, '15'):
        e['AUDIT_PG'] = '/usr/lib/postgresql/15'
    return run([kit + '/machine.sh', *a], env=e, **k)


def psql(i):
    return ['psql', '-h', '127.0.0.1', '-p', str(int(port) + 10 * i), '-U', 'postgres', 'bank', '-qAt', '-v', 'ON_ERROR_STOP=1']


def sql(i, *q):
    return sp.run(psql(i) + [x for s in q for x in ('-c', s)], capture_output=True, text=True)


def until(i, q):
    end = time.time() + 90
    while (r := sql(i, q)).returncode:
        if time.time() > end:
            raise SystemExit(f'STUCK {r.stderr} after {story}')
        time.sleep(0.2)
    return r.stdout


def follow():
    until(
        3,
        "call tidemark.wait_for_lsn('%s','5 s')" % sql(1, 'update quiet set n=n+1 where w=0', 'select pg_current_wal_lsn()').stdout.strip(),
    )


def say(q):
    story.append(q[:60])
    s.stdin.write(q + "; select 'ok';\n")
    s.stdin.flush()
    assert s.stdout.readline() == 'ok\n', story


story = []
gen = 0
try:
    for p in [m(i, 'start', run=sp.Popen) for i in range(4)]:
        p.wait()
    follow()
    stop = time.time() + int(secs)
    while time.time() < stop:
        sql(1, 'truncate bulk')
        s = sp.Popen(psql(1), stdin=sp.PIPE, stdout=sp.PIPE, text=True)
        story = []
        depth = 0
        down = False
        say('begin')
        next_ = []
        left = R.randint(3, 9)
        while (left := left - 1) >= 0 or next_:
            gen += 1
            a = R.randint(1, 35000)
            rows = f'id between {a} and {a+R.choice([0,20,3000,5000])}'
            op = R.choices(
                'update insert delete save release back loop ddl cut follow kill'.split(), [3, 1, 1, 8, 1, 2, 1, 1, 0.5, 0.5, 0.05]
            )[0]
            # The abort goes missing only if little more is written in the savepoint between the new walsender and the rollback.
            if next_:
                op = next_.pop(0)
            elif op == 'save' and left >= 0 and R.random() < 0.8:
                next_ = (
                    R.choice([[], ['save'], ['loop'], ['ddl'], ['save', 'release']])
                    + ['insert', R.choice(['cut'] * 19 + ['kill']), 'touch', 'follow']
                    + R.choice([[], [], ['save'], ['ddl']])
                    + [R.choice(['back', 'back', 'back', 'release'])]
                )
            if op == 'touch':
                say(f'update big set gen={gen} where id between {a} and {a+3}')
            if op in ('release', 'back') and not depth or down and op in ('cut', 'follow', 'kill'):
                continue
            did[op] += 1
            if op == 'update':
                say(f'update big set gen={gen} where {rows}')
            if op == 'insert':
                say(f'insert into bulk(id,gen) select {gen}*100000+g,{gen} from generate_series(1,35000) g')
            if op == 'delete':
                say(f'delete from bulk where id%2={gen%2}')
            if op == 'save':
                depth += 1
                say(f'savepoint s{depth}; update big set gen={gen} where {rows}')
            if op == 'release':
                k = R.randint(1, depth)
                say(f'release s{k}')
                depth = k - 1
            if op == 'back':
                depth = R.randint(1, depth)
                say(f'rollback to s{depth}')
            if op == 'loop':
                say(
                    f'do $$begin for i in 0..199 loop begin update big set gen={gen} where id between {a}+i*20 and {a}+i*20+19; if i%3=0 then raise division_by_zero; end if; exception when division_by_zero then null; end; end loop; end$$'
                )
            if op == 'ddl':
                say(
                    R.choice(
                        [f'alter table big add column c{gen} int default {gen}', 'truncate bulk', f'alter table bulk add column c{gen} int']
                    )
                )
            if op == 'follow':
                story.append(op)
                follow()
            if op == 'cut':
                story.append(op)
                follow()
                m(2, 'strike', 'kill', '0') if R.random() < 0.7 else sql(1, 'select pg_terminate_backend(pid) from pg_stat_replication')
                follow()
            if op == 'kill':
                story.append(op)
                follow()
                m(2, 'down')
                down = True
        end = 'rollback' if R.random() < 0.1 else 'commit'
        say(end)
        did[end] += 1
        s.stdin.close()
        s.wait()
        if down:
            m(2, 'up')
        follow()
        q = "select (select count(*)||' '||sum(hashtext(to_jsonb(t)::text)) from big t),(select count(*)||' '||sum(hashtext(to_jsonb(t)::text)) from bulk t)"
        if until(1, q) != until(3, q):
            print('DIFFERENT', *story, sep='\n  ')
            break
    else:
        print('all equal')
finally:
    print(dict(did))
    for i in 2, 1, 3:
        m(i, 'down')
