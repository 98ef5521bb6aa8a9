CREATE TABLE accounts (
    id         bigint PRIMARY KEY,
    balance    bigint      NOT NULL DEFAULT 0,  -- the sum of this account's postings
    held       bigint      NOT NULL DEFAULT 0,  -- the sum of its holds
    postings   bigint      NOT NULL DEFAULT 0,  -- the number of its postings
    currency   text        NOT NULL DEFAULT 'USD',
    updated_at timestamptz NOT NULL DEFAULT '2020-01-01 00:00+00'
) WITH (fillfactor = 85);

CREATE TABLE postings (
    transfer_id bigint      NOT NULL,
    leg         smallint    NOT NULL,           -- 0 debit, 1 credit
    account_id  bigint      NOT NULL,
    amount      bigint      NOT NULL,
    memo        text        NOT NULL,
    created_at  timestamptz NOT NULL,
    PRIMARY KEY (transfer_id, leg)
);

CREATE TABLE holds (
    transfer_id bigint PRIMARY KEY,
    account_id  bigint      NOT NULL,
    amount      bigint      NOT NULL,
    expires_at  timestamptz NOT NULL
);

-- The bank's clock ticks one millisecond for each transfer, so that every column follows from the
-- transfer's number. The accounts are locked in key order, which rules out deadlocks, and last,
-- which keeps the hot ones locked for the shortest time.
CREATE FUNCTION transfer(number bigint, payer bigint, payee bigint, sum bigint, hold bigint)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    booked  timestamptz := timestamptz '2020-01-01 00:00+00' + number * interval '1 ms';
    account bigint;
BEGIN
    INSERT INTO postings VALUES (number, 0, payer, -sum, 'transfer out', booked),
                                (number, 1, payee,  sum, 'transfer in',  booked);
    IF hold > 0 THEN
        INSERT INTO holds VALUES (number, payee, hold, booked + interval '72 hours');
    END IF;
    FOREACH account IN ARRAY ARRAY[least(payer, payee), greatest(payer, payee)] LOOP
        UPDATE accounts
           SET balance    = balance + CASE WHEN account = payer THEN -sum ELSE sum END,
               held       = held + CASE WHEN account = payer THEN 0 ELSE hold END,
               postings   = postings + 1,
               updated_at = booked
         WHERE id = account;
    END LOOP;
END $$;

-- Many transfers in one round trip, for building a backlog. Each is still its own transaction, and
-- the last one's commit flushes them all. The array holds the five arguments of each in turn.
CREATE PROCEDURE transfers(a bigint[]) LANGUAGE plpgsql AS $$
BEGIN
    FOR i IN 1 .. cardinality(a) BY 5 LOOP
        IF i + 5 <= cardinality(a) THEN
            SET LOCAL synchronous_commit = off;
        END IF;
        PERFORM transfer(a[i], a[i + 1], a[i + 2], a[i + 3], a[i + 4]);
        COMMIT;
    END LOOP;
END $$;

-- Many transfers in one transaction, with the same rows as if each had its own. The arguments are
-- those of transfers().
CREATE FUNCTION transfer_together(a bigint[]) RETURNS void LANGUAGE plpgsql
SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    epoch CONSTANT timestamptz := '2020-01-01 00:00+00';
    leg   record;
BEGIN
    INSERT INTO postings
    SELECT a[i], side, a[i + 1 + side], (2 * side - 1) * a[i + 3],
           CASE side WHEN 0 THEN 'transfer out' ELSE 'transfer in' END, epoch + a[i] * interval '1 ms'
      FROM generate_series(1, cardinality(a), 5) i, (VALUES (0), (1)) sides (side) ORDER BY i;
    INSERT INTO holds
    SELECT a[i], a[i + 2], a[i + 4], epoch + a[i] * interval '1 ms' + interval '72 hours'
      FROM generate_series(1, cardinality(a), 5) i WHERE a[i + 4] > 0;
    FOR leg IN SELECT a[i + 1 + side] AS account, a[i] AS number, (2 * side - 1) * a[i + 3] AS sum,
                      side * a[i + 4] AS hold
                 FROM generate_series(1, cardinality(a), 5) i, (VALUES (0), (1)) sides (side)
                ORDER BY account, number LOOP
        UPDATE accounts
           SET balance    = balance + leg.sum,
               held       = held + leg.hold,
               postings   = postings + 1,
               updated_at = epoch + leg.number * interval '1 ms'
         WHERE id = leg.account;
    END LOOP;
END $$;
