"""What is written to the tables of the schema `kinds`: for each column, values that are easily spoilt on the way."""
VALUES = {
    "number": ["NaN", "-Infinity", "1.500", "1.5", "1e-40", "123456789012345678901234567890.1"],
    "double": ["NaN", "-0", "0", "Infinity", "5e-324", "0.1", "1.7976931348623157e308"],
    "single": ["-0", "1e-45", "3.4028235e38"],
    '"Some Text"': ["", "NULL", "\\N", "a\tb\nc\r\\", "\\.", "it's \"é\" 😀", " "],
    "padded": ["", "a", "abc"],
    "bytes": ["\\x", "\\x00ff5c0a", "\\x" + "c3" * 3000],
    "json": ['{"a": 1,  "a": 2}', "null", ' [1.0, "\\u0000"]'],
    "jsonb": ['{"b": [1.10, null], "a": "\\n"}', "null", '""'],
    "numbers": ["{}", "[0:1]={1,NULL}", "{{1,2},{3,4}}"],
    "texts": ['{NULL,"NULL",""}', '{"a,b","\\\\","{"}'],
    "moment": ["infinity", "-infinity", "0044-03-15 12:00:00.000001+00 BC", "2024-03-31 02:30+05:45"],
    "day": ["infinity", "4713-01-01 BC", "5874897-12-31"],
    "length": ["-1 year 2 mons -3 days 04:05:06.7", "36 hours", "0"],
    "clock": ["24:00:00+15:59", "00:00:00.000001-03"],
    "uuid": ["00000000-0000-0000-0000-000000000000", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"],
    "address": ["::ffff:192.0.2.1/120", "192.0.2.0/24"],
    "bits": ["", "0010"],
    "point": ["(0.1,-0)", "(NaN,Infinity)"],
    "money": ["-92233720368547758.08", "0.01"],
    "words": ["", "'it''s':1A 'é':2"],
    "range": ["empty", "(,)", "[1,9223372036854775807)"],
    "ranges": ["{}", "{(,1.0],[2.50,3)}"],
    "flag": ["t", "f"],
    "mood": ["calm", "it's \"odd\"", "é"],
    "amount": ["0", "9999999999.99"],
    "price": ["(,)", '(1.5,"")', '(2,"a,""b")'],
    "prices": ['{"(,)",NULL}', '{"(1,EUR)"}'],
    "span": ["empty", "[-0,0.1)", "(,NaN]"],
}
COLUMNS = {
    "kinds.builtin": list(VALUES)[:list(VALUES).index("mood")],
    "kinds.own": ["mood", "amount", "price", "prices", "span"],
    "kinds.keyless": ["number", "double", "json", "point", '"Some Text"'],
    "kinds.generated": ["bytes"],
    "kinds.parent": ["number"],
    "kinds.child": ["number", "texts"],
}


def literal(column, dice):
    value = dice.choice(VALUES[column] + [None])
    return "null" if value is None else "'" + value.replace("'", "''") + "'"
