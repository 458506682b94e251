package config

import (
	"fmt"
	"strings"
	"testing"
)

func TestNoPartOfAFileIsDroppedOrMisread(t *testing.T) {
	for text, want := range map[string]string{
		minimal + "---\nhooks: {fence: poweroff}\n":      "second document",
		minimal + "---\n---\nlease: 2s\n":                "second document",
		minimal + "...\nlease: 2s\n":                     "line",
		minimal + "agent: {spool_mib: 0100}\n":           "leading zeros",
		minimal + "agent:\n\tspool_mib: 100\n":           "indented with a tab",
		minimal + "lease:\u00a02s\n":                     "no-break space",
		minimal + "agent:\n\u00a0\u00a0spool_mib: 100\n": "no-break space",
		minimal + "# Z\xfcrich\n":                        "not UTF-8",
		minimal + "# a\u00a0comment\n":                   "<nil>",
		"---\n" + minimal + "---\n# the end\n":           "<nil>",
	} {
		if _, err := Parse([]byte(text)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s\ngave %v", text, err)
		}
	}
}
