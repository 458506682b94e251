package change

import (
	"fmt"
	"testing"
)

func TestValuesFillInBirthValues(t *testing.T) {
	d := Definition{Columns: []Column{{ID: 1}, {ID: 2, Birth: new([]byte("EUR"))}, {ID: 3}, {ID: 4, Birth: new([]byte{})}}}
	for image, want := range map[string]string{
		"":                            "2=EUR 4= ",
		"\x01\x01a\x03\x01c":          "1=a 2=EUR 3=c 4= ",
		"\x02\x03USD\x00N\x04":        "2=USD ",
		"\x00N\x02\x00L\x03\x04\x01d": "4=d ",
		"\x01\x01a\x00L\x02\x09\x01z": "1=a 4= 9=z ",
	} {
		got := ""
		for id, text := range d.Values(Image(image)) {
			got += fmt.Sprintf("%d=%s ", id, text)
		}
		if got != want {
			t.Errorf("%q has the values %q, want %q", image, got, want)
		}
	}
}
