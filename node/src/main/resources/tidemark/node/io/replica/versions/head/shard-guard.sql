AND tidemark.guard_planning()
AND CASE WHEN (SELECT lsn FROM tidemark.consistent) BETWEEN _tm_lowest AND _tm_highest
          AND (SELECT epoch FROM tidemark.consistent) = _tm_fence THEN true ELSE _tm_refuse::int4 = 1 END
