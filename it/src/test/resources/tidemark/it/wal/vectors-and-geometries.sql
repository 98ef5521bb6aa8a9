INSERT INTO vectors SELECT v, v, v, ARRAY[v, NULL, v]
FROM generate_series(1, 1500, 23) n,
  LATERAL (
    SELECT array_agg((random() - 0.5) * 10 ^ (i % 9 - 4) * (i % 3))::vector FROM generate_series(1, n) i) made(v);
INSERT INTO vectors VALUES ('[3.4e38,-1e-45,-0]', '[65504,-6e-8,6.1e-5,-0]', '{}/1000000000', '{}');

WITH plain(shape) AS (
  SELECT unnest(ARRAY[
    'POINT(1 2)', 'LINESTRING(0 0,1 1,2 0.5)', 'POLYGON((0 0,9 0,9 9,0 0))',
    'POLYGON((0 0,9 0,9 9,0 0),(5 1,8 1,8 4,5 1))', 'MULTIPOINT(1 2,EMPTY,3 4)', 'MULTILINESTRING((0 0,1 1),EMPTY)',
    'MULTIPOLYGON(((0 0,9 0,9 9,0 0)),EMPTY)', 'GEOMETRYCOLLECTION(POINT EMPTY,GEOMETRYCOLLECTION(POINT(1 2)))',
    'GEOMETRYCOLLECTION(POINT EMPTY)', 'CIRCULARSTRING(0 0,1 1,2 0)', 'COMPOUNDCURVE(CIRCULARSTRING(0 0,1 1,2 0),(2 0,3 3))',
    'CURVEPOLYGON(CIRCULARSTRING(0 0,2 0,0 0))', 'MULTICURVE((0 0,1 1))', 'MULTISURFACE(((0 0,9 0,9 9,0 0)))',
    'POLYHEDRALSURFACE(((0 0,9 0,9 9,0 0)))', 'TRIANGLE((0 0,9 0,9 9,0 0))', 'TIN(((0 0,9 0,9 9,0 0)))'])::geometry
  UNION ALL
  SELECT (kind || ' EMPTY')::geometry
  FROM unnest('{POINT,LINESTRING,POLYGON,MULTIPOINT,GEOMETRYCOLLECTION,CIRCULARSTRING,CURVEPOLYGON,TRIANGLE,TIN}'::text[]) kind
  UNION ALL
  SELECT ST_Buffer('POINT(1 2)'::geometry, 5, 2000)
), every(shape) AS (
  SELECT ST_SetSRID(extended, srid)
  FROM plain, unnest('{0,4326,998999}'::int[]) srid,
    unnest(ARRAY[shape, ST_Force3DZ(shape, 3), ST_Force3DM(shape, 4), ST_Force4D(shape, 3, 4)]) extended
)
INSERT INTO shapes
SELECT shape,
  CASE WHEN ST_SRID(shape) <= 4326 AND GeometryType(shape) !~ 'CURVE|CIRC|SURFACE|TRIANGLE|TIN' THEN shape::geography END,
  ARRAY[shape, postgis_addbbox(shape)]
FROM every
