package headroom

import "slices"

// A trial of CHECK (kind <> 'legacy' OR id < 100000) sees only some rows, and the limit may bind none of them. So an expression that
// also names other columns is taken apart, which is easy because pg_get_expr puts every operation in brackets. A part that names only
// the sequence's column is tried alone: while no such part turns against a row, no row that was accepted is refused. Where one part
// mixes the value with other columns, no trial can speak for all rows, and the room is a guess.

// names reports whether an expression names the column, and whether it names any other of its table.
func (col *column) names(t tokens) (own, others bool) {
	for _, s := range col.Siblings {
		others = others || s.Name != col.Name && slices.Contains(t, s.Name)
	}
	return slices.Contains(t, col.Name), others
}

// askParts adds the trials that a trial of the whole condition leaves out.
func (p *place) askParts(col *column, condition tokens) {
	for _, required := range condition.bare().split("AND") {
		if _, others := col.names(required); others {
			p.askPart(col, required, true)
		}
	}
}

// askPart takes a part of a condition, which speaks for a row if its result is the wanted one.
func (p *place) askPart(col *column, part tokens, wanted bool) {
	part = part.bare()
	own, others := col.names(part)
	switch parts := part.split("AND", "OR"); {
	case !own:
	case !others && wanted:
		p.askAll(col, true, p.over(col, part.String(), nil))
	case !others:
		p.askAll(col, true, p.over(col, "NOT ("+part.String()+")", nil))
	case len(parts) > 1:
		for _, inner := range parts {
			p.askPart(col, inner, wanted)
		}
	case part.is(0, "NOT"):
		p.askPart(col, part[1:], !wanted)
	case !wanted || !p.setsNoBound(col, part):
		p.hidden = true
	}
}

// setsNoBound reports whether a comparison is like id <> parent_id or id > parent_id, which a later value meets no worse.
func (p *place) setsNoBound(col *column, comparison tokens) bool {
	sides := comparison.split("<>", "=", "<", "<=", ">", ">=", "IS")
	if len(sides) != 2 {
		return false
	}
	operator := comparison[len(sides[0])]
	if sides[1].is(0, "DISTINCT") {
		sides[1] = sides[1][2:]
	}
	for i, side := range sides {
		if slices.Contains(sides[1-i], col.Name) {
			continue
		}
		if operator == "<>" || operator == "=" || operator == "IS" {
			return side.String() == col.Name || side.String() == tokenize("("+col.Name+")::text").String()
		}
		isGreater := (operator[0] == '>') == (i == 0)
		return side.String() == col.Name && p.value(withNull) == plainValue && col.Type.Category == "N" && isGreater == (p.Step > 0)
	}
	return false
}

// mixes reports whether an expression does more with the column and others than to put them side by side.
func (col *column) mixes(t tokens) bool {
	own, others := col.names(t)
	parts := t.bare().split("||", ",")
	return own && others && (len(parts) < 2 || slices.ContainsFunc(parts, col.mixes))
}

// takesAnyLength reports whether nothing about a column can limit a text.
func (col *column) takesAnyLength() bool {
	return col.Type.Category == "S" && col.Type.Modifier < 0 && len(col.Type.Checks)+len(col.Readers) == 0 && col.Partitioning == nil
}
