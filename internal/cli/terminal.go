package cli

import (
	"fmt"
	"io"
	"regexp"
)

var controls = regexp.MustCompile(`[^\P{Cc}\n\t]`)

// harmless writes text for people. That quotes names and reasons which an application or another operator chose, and a terminal would
// obey a control character in them, as by erasing a line of a failover's plan. So those are spelled out.
type harmless struct{ to io.Writer }

func (h harmless) Write(text []byte) (int, error) {
	spelled := controls.ReplaceAllFunc(text, func(c []byte) []byte { return fmt.Appendf(nil, `\u%04x`, []rune(string(c))[0]) })
	if _, err := h.to.Write(spelled); err != nil {
		return 0, err
	}
	return len(text), nil
}
