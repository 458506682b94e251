package config

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// maxNodes bounds what ranges may stand for, so that a slip of the finger cannot use up the memory of every process that reads the file.
const maxNodes = 4096

// Ranges is a list of nodes. Each item is a name, or a range such as n0..n59, which includes both ends.
type Ranges []string

// UnmarshalYAML also takes a single item without the brackets.
func (r *Ranges) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind == yaml.ScalarNode {
		*r = Ranges{node.Value}
		return nil
	}
	return node.Decode((*[]string)(r))
}

// numbered is a name that is cut around its last digits. A name with none is all prefix.
type numbered struct{ prefix, digits, suffix string }

var lastDigits = regexp.MustCompile(`^(.*?)(\d+)(\D*)$`)

func cutNumber(name string) numbered {
	if parts := lastDigits.FindStringSubmatch(name); parts != nil {
		return numbered{parts[1], parts[2], parts[3]}
	}
	return numbered{prefix: name}
}

// endsOf cuts an item at a separator, and reports whether the two sides differ in nothing but their numbers.
func endsOf(item, separator string) (first, last numbered, alike bool) {
	from, to, _ := strings.Cut(item, separator)
	first, last = cutNumber(strings.TrimSpace(from)), cutNumber(strings.TrimSpace(to))
	return first, last, first.digits != "" && last.digits != "" && first.prefix == last.prefix && first.suffix == last.suffix
}

// namesIn gives what one item of Ranges stands for. Numbers are as wide as the first, so n00..n59 keeps its zeros.
func namesIn(item string) ([]fleet.NodeName, error) {
	if !strings.Contains(item, "..") {
		if _, _, alike := endsOf(item, "-"); alike || !ValidName(item) {
			return nil, fmt.Errorf("%q is neither one node's name nor a range; write a list such as [n0..n59, extra]", item)
		}
		return []fleet.NodeName{fleet.NodeName(item)}, nil
	}
	first, last, alike := endsOf(item, "..")
	if !alike {
		return nil, fmt.Errorf("the ends of the range %q must differ only in their numbers, as in n0..n59", item)
	}
	from, fromErr := strconv.Atoi(first.digits)
	to, toErr := strconv.Atoi(last.digits)
	digits := func(n int) string { return fmt.Sprintf("%0*d", len(first.digits), n) }
	switch {
	case fromErr != nil || toErr != nil || to-from >= maxNodes:
		return nil, fmt.Errorf("the range %q is too large: ranges may give at most %d nodes", item, maxNodes)
	case to < from:
		return nil, fmt.Errorf("the range %q runs backwards", item)
	case digits(to) != last.digits:
		return nil, fmt.Errorf("the ends of the range %q must have leading zeros alike, as in n00..n59 or n0..n59", item)
	case !ValidName(last.prefix + last.digits + last.suffix):
		return nil, fmt.Errorf("each node of the range %q needs %s", item, nameRule)
	}
	names := make([]fleet.NodeName, to-from+1)
	for i := range names {
		names[i] = fleet.NodeName(first.prefix + digits(from+i) + first.suffix)
	}
	return names, nil
}
