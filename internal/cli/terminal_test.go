package cli

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestNoControlCharacterOfANameReachesTheTerminal(t *testing.T) {
	const name, spelled = "é\x1b[2J\r\u009b", `é\u001b[2J\u000d\u009b`
	var out, failure bytes.Buffer
	o := &options{out: &out}
	fmt.Fprintln(o.commentary(), name)
	_ = o.print(nil, func(w io.Writer) { fmt.Fprint(w, "\t", name) })
	if out.String() != spelled+"\n\t"+spelled {
		t.Errorf("a plan and a result are printed as %q", &out)
	}
	run(t.Context(), []string{"-c", name, "status"}, &out, &failure)
	if strings.ContainsAny(failure.String(), "\x1b\r\u009b") {
		t.Errorf("an error is printed as %q", &failure)
	}
}
