package status

import (
	"fmt"
	"strings"
	"time"
)

// repeatsWithin is how often an agent logs a failure that goes on. An older error has ended, and explains nothing.
const repeatsWithin = 35 * time.Second

// lastErrors is what a report has to show where it does not know a cause: what the agents concerned have logged of late.
func lastErrors(sides ...side) string {
	var errors []string
	for _, s := range sides {
		if age := millis(s.Status.GetLastErrorAgeMs()); s.Status.GetLastError() != "" && age < repeatsWithin {
			errors = append(errors, fmt.Sprintf("the last error of %s's agent, %s ago: %s", s.server, span(age), s.Status.LastError))
		}
	}
	if len(errors) == 0 {
		return "no agent concerned has logged an error of late"
	}
	return strings.Join(errors, "; ")
}

// unexplained states an observation whose cause is not known.
func unexplained(observation string, sides ...side) string {
	return observation + ". The cause is not known; " + lastErrors(sides...)
}

// oneLine is for the text of an error.
func oneLine(text string) string { return strings.Join(strings.Fields(text), " ") }
