package config

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// place says where in the file a value was written, as paths such as "clusters.0.name". A server can have two: its own entry,
// and then the pattern that fills in the rest. Paths become a line only when there is a mistake to report.
type place []string

// in gives the place of a key or an index within p.
func (p place) in(steps ...any) place {
	inner := slices.Clone(p)
	for i := range inner {
		for _, step := range steps {
			inner[i] += "." + fmt.Sprint(step)
		}
	}
	return inner
}

// line finds the first path that the file has. For a key that was left out it gives the entry that lacks it, or else 0.
func (p place) line(text []byte) (line int) {
	var document yaml.Node
	if yaml.Unmarshal(text, &document) != nil || len(document.Content) == 0 {
		return 0
	}
	for _, path := range p {
		reached, whole := follow(document.Content[0], path)
		if whole {
			return reached
		} else if line == 0 {
			line = reached
		}
	}
	return line
}

func follow(node *yaml.Node, path string) (line int, whole bool) {
	for step := range strings.SplitSeq(path, ".") {
		start, value := child(node, step)
		if value == nil {
			return line, false
		}
		line, node = start.Line, value
	}
	return line, true
}

// child finds a key or an index. The value of a key may begin on a later line than its start.
func child(parent *yaml.Node, step string) (start, value *yaml.Node) {
	switch parent.Kind {
	case yaml.AliasNode:
		return child(parent.Alias, step)
	case yaml.MappingNode:
		for pair := range slices.Chunk(parent.Content, 2) {
			if pair[0].Value == step {
				return pair[0], pair[1]
			}
		}
	case yaml.SequenceNode:
		// The decoder has skipped empty items.
		items := slices.DeleteFunc(slices.Clone(parent.Content), func(item *yaml.Node) bool { return item.ShortTag() == "!!null" })
		if i, err := strconv.Atoi(step); err == nil && i < len(items) {
			return items[i], items[i]
		}
	}
	return nil, nil
}
