package change

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/problem"
)

func TestASchemaChangeOfALaterReleaseIsRefused(t *testing.T) {
	for text, known := range map[string]bool{`{"sql":"x"}`: true, `{"format":2,"sql":"x"}`: true, `{"format":3,"sql":"x"}`: false, `{"sql":["x"],"format":3}`: false} {
		if _, err := ParseSchemaChange([]byte(text)); known && err != nil || !known && !problem.Has(err, problem.WrongFormat) {
			t.Errorf("%s gave %v", text, err)
		}
	}
}
