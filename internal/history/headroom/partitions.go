package headroom

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// partitioning is that of a table by ranges or lists, with no default partition.
type partitioning struct {
	// Key has the number of each column, or 0 for an expression. Expression has those, and Columns what they name.
	Key        []int16
	Expression string
	Columns    []int16
	List       bool
	// Bounds has the FOR VALUES clause of each partition.
	Bounds []string
}

const boundValue = `'(?:[^']|'')*'|[^',() ]+`

var (
	boundValues = regexp.MustCompile(boundValue)
	rangeBounds = regexp.MustCompile(`^FOR VALUES FROM \(((?:` + boundValue + `|, )+)\) TO \(((?:` + boundValue + `|, )+)\)$`)
)

// ranges gives the lower and the upper bounds, each as the list of values that is printed. It leaves out those that it cannot read.
func (p partitioning) ranges() (lower, upper []string) {
	for _, bounds := range p.Bounds {
		if match := rangeBounds.FindStringSubmatch(bounds); match != nil &&
			len(boundValues.FindAllString(match[1], -1)) == len(p.Key) && len(boundValues.FindAllString(match[2], -1)) == len(p.Key) {
			lower, upper = append(lower, match[1]), append(upper, match[2])
		}
	}
	return lower, upper
}

// findLastPartition limits the values to those that have a partition. plain says that the column gets the number itself.
func (p *place) findLastPartition(col *column, plain bool) {
	parts := *col.Partitioning
	lower, upper := parts.ranges()
	position := slices.Index(parts.Key, p.Number)
	switch {
	case len(parts.Bounds) == 0: // it takes no row in any case
	case !parts.List && len(lower) != len(parts.Bounds):
		p.hidden = true
	case plain && position >= 0 && !parts.List && !slices.Contains(parts.Columns, p.Number):
		ends, starts, excluded := upper, lower, int64(1)
		if p.Step < 0 {
			ends, starts, excluded = lower, upper, 0
		}
		slices.Sort(starts)
		for _, end := range ends {
			whole, _, _ := strings.Cut(strings.Trim(boundValues.FindAllString(end, -1)[position], "'"), ".")
			edge, err := strconv.ParseInt(whole, 10, 64)
			if _, followed := slices.BinarySearch(starts, end); err == nil && !followed {
				p.limit(edge - excluded)
			}
		}
	case len(parts.Key) > 1 || len(parts.Columns) > 1:
		p.hidden = true
	default:
		key := col.Name
		if position < 0 {
			key = "(" + parts.Expression + ")"
		}
		var within []string
		for i, bounds := range parts.Bounds {
			switch {
			case parts.List:
				within = append(within, key+strings.TrimPrefix(bounds, "FOR VALUES"))
			case lower[i] == "MINVALUE" && upper[i] == "MAXVALUE":
				return
			case lower[i] == "MINVALUE":
				within = append(within, fmt.Sprintf("%s < %s", key, upper[i]))
			case upper[i] == "MAXVALUE":
				within = append(within, fmt.Sprintf("%s >= %s", key, lower[i]))
			default:
				within = append(within, fmt.Sprintf("%[1]s >= %s AND %[1]s < %[3]s", key, lower[i], upper[i]))
			}
		}
		p.askAll(col, p.inherits, p.over(col, strings.Join(within, " OR "), parts.Columns))
	}
}
