package console

import (
	"regexp"

	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// The console has no login, and PostgreSQL's messages can quote the value of a row. Wherever one is passed on, its SQLSTATE goes
// with it. So a text that has a SQLSTATE is replaced whole, before a report is made of it.

var sqlState = regexp.MustCompile(`\(SQLSTATE \w{5}\)`)

func redact(text string) string {
	state := sqlState.FindString(text)
	if state == "" {
		return text
	}
	return "PostgreSQL gave an error " + state + `, which "tidemark status" shows`
}

func redactSurvey(survey *status.Survey) {
	for _, answer := range survey.Agents {
		redactStatus(answer.Status)
	}
	for _, answer := range survey.Coordinators {
		redactStatus(answer.Status)
	}
}

func redactStatus(process *wire.ProcessStatus) {
	if process == nil {
		return
	}
	process.LastError = redact(process.LastError)
	_ = protorange.Range(process.ProtoReflect(), func(path protopath.Values) error { // which fails only if this function does
		message, isMessage := path.Index(-1).Value.Interface().(protoreflect.Message)
		if !isMessage {
			return nil
		}
		if failure, isFailure := message.Interface().(*wire.Failure); isFailure {
			failure.Fact = redact(failure.Fact)
		}
		return nil
	})
}

// redactObjections comes after the report is made, since a process sends the grounds of these inside JSON.
func redactObjections(r *status.Report) {
	for _, all := range []handoff.Objections{r.Objections, r.Automatic.Withheld} {
		for i := range all {
			all[i].Reason = redact(all[i].Reason)
		}
	}
}

func redactHandoffs(handoffs []fleet.Handoff) []fleet.Handoff {
	for i := range handoffs {
		handoffs[i].Reason = redact(handoffs[i].Reason)
		for j, entry := range handoffs[i].Timeline {
			handoffs[i].Timeline[j].Note = redact(entry.Note)
		}
	}
	return handoffs
}
