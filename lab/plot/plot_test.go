package plot

import (
	"encoding/xml"
	"fmt"
	"strings"
	"testing"
)

func TestThinningKeepsASpike(t *testing.T) {
	t.Parallel()
	points := make([]Point, 60_000)
	for i := range points {
		points[i] = Point{float64(i) / 100, 100}
	}
	points[31_234].Y = 30_000
	svg := Chart{Lines: []Line{{Points: points}}}.SVG()
	if len(svg) > 10_000 || !strings.Contains(svg, fmt.Sprintf(",%d ", top)) {
		t.Fatalf("want a small file whose line reaches the top, got %d bytes:\n%s", len(svg), svg)
	}
}

func FuzzWhatIsReadCanBeDrawn(f *testing.F) {
	for _, seed := range []string{"x,y\n1,2\n0,0\n3,\n", "x,y\n", "x,y\n0,0\n", "x,y\n1,NaN\n", "x,y\n1e-9,1e18\n", "y\n1\n"} {
		f.Add(seed, false)
		f.Add(seed, true)
	}
	f.Fuzz(func(t *testing.T, file string, log bool) {
		points, err := Read(strings.NewReader(file), "x", "y")
		if err != nil {
			return
		}
		chart := Chart{Title: "a < b", LogY: log, Lines: []Line{{Points: points}}}
		if err := xml.Unmarshal([]byte(chart.SVG()), new(struct{})); err != nil {
			t.Fatal(err)
		}
		x, y := chart.axes()
		for _, p := range points {
			if px, py := x.pixel(p.X), y.pixel(p.Y); px < left || px > right || py < top || py > bottom {
				t.Fatalf("%v is drawn outside the plot, at %d,%d", p, px, py)
			}
		}
	})
}
