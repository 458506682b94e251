package config

import (
	"fmt"
	"strings"
	"testing"
)

func TestNoPartOfAFileIsDroppedOrMisread(t *testing.T) {
	for text, want := range map[string]string{
		minimal + "---\nhooks: {fence: poweroff}\n": "second document",
		minimal + "---\n---\nlease: 2s\n":           "second document",
		minimal + "...\nlease: 2s\n":                "line",
		minimal + "agent: {spool_mib: 0100}\n":      "leading zeros",
		"---\n" + minimal + "---\n# the end\n":      "<nil>",
	} {
		if _, err := Parse([]byte(text)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s\ngave %v", text, err)
		}
	}
}
