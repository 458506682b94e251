package config

import (
	"regexp"
	"strings"
)

// slotName leaves room for the number of a reign, and never ends like one.
var slotName = regexp.MustCompile(`^[a-z0-9_]{0,39}[a-z]$`)

func (c *Config) checkSlots(k *checker) {
	for name, plugin := range c.Slots {
		k.require(slotName.MatchString(name) && !strings.HasPrefix(name, "tidemark"),
			"slots has %q, but a name there has up to 40 small letters, digits and underscores, ends with a letter, and does not begin with tidemark", name)
		k.require(plugin != "" && plugin != "tidemark", "slots must give %q an output plugin, such as pgoutput", name)
	}
}
