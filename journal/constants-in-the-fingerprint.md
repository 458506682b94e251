# Constants in the fingerprint

10 January 2027

## The problem

[The fingerprint](fingerprint.md) took an expression for the set of what it is bound to. So it missed a wrong constant ([X200](bugs/X200-a-copy-gave-a-child-its-parents-formula.md)),
and blamed a sign that the parser had made part of its number ([O200](bugs/O200-the-fingerprint-blamed-a-sound-schema.md)).

## The options

| Option | Verdict |
|---|---|
| Compare whole trees, now that [the loader keeps their form](bugs/O206-a-dumped-check-no-longer-fitted-its-partitions.md) | Every standby that 0.4.0 has copied would be blamed for forms that give the same answers. Not built. |
| Have the server print each constant | It prints from today's catalog and by the session's settings, and archives keep digests for years. Not built. |
| **The constants' bytes, for the types that hold no OIDs, after folding signs** | Chosen, as rules 2. Labels of enums and values such as `regclass` count by name. |

Outside a query the order of columns, constants, operators and calls counts too, so `net * 100 / 120` is not `net * 120 / 100`. Casts are left out of that order, since those of an array may have moved to its elements.

A server can still take a fingerprint by rules 1. So a dump of format 4 is proved as before, and the twins compare during an upgrade. It takes rules 2 once its catalog has format 5.

## False alarms

| Trial | Result |
|---|---|
| 40 seeds of the random test, half on 15 and half on 18. Each also loads a plain dump, as 0.4.0 would. | 2 alarms, both for the cast below |
| What about 45 of PostgreSQL's regression tests leave when their `DROP`s are taken out: 2,368 objects on 15.20, and 2,541 on 18.6 | 1 on each, mended: a `NATURAL JOIN` without a common column is printed with `ON TRUE`. |
| The copies in the tests of `internal/initcopy` | 1, mended: a `ROW()` keeps its value for a dropped field, which is not printed. |
| By reading the printer | `EXTRACT('DOW' FROM ...)` is read back in lower case, and a `tsquery` in another shape. The first is now kept by the loader and folded here. The second is not compared. |

We took the two alarms for false, and they were true. A cast to `varchar(n)` that the parser has added fails on a longer value. It is printed like a written one, which cuts the value. That happens when text is passed for a domain over such a type.
No text can say it, and to change the stored tree we would have to pair its nodes with the original's. So the object is named, unless the value is a constant. The random test's domain has no length for that reason.

## What is left

- Constants of other types are compared only by `verify`, in the dumps' text: composites, an extension's types, `tsquery`, `jsonpath`, `xml` and the geometric ones.
- Within a query, two constants that change places are not seen.
- Across major versions no constant is compared.
