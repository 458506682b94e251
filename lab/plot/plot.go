// Package plot draws columns of CSV files as a line chart, in an SVG file that is small enough to keep beside the docs.
package plot

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"html"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
)

// Point is a pair of finite values.
type Point struct{ X, Y float64 }

// Line is one series.
type Line struct {
	Name   string
	Points []Point // by rising X
}

// Note marks a place on the x axis, such as the moment of a fault.
type Note struct {
	X    float64
	Text string
}

// Chart has axes that start at zero, unless the y axis is logarithmic.
type Chart struct {
	Title, XLabel, YLabel string
	LogY                  bool
	Lines                 []Line
	Notes                 []Note
}

// Read gives two columns of a CSV file with a header. Rows in which y is empty are left out.
func Read(r io.Reader, x, y string) ([]Point, error) {
	rows, err := csv.NewReader(r).ReadAll()
	if err != nil || len(rows) == 0 {
		return nil, cmp.Or(err, errors.New("it is empty"))
	}
	columns := [2]int{slices.Index(rows[0], x), slices.Index(rows[0], y)}
	if min(columns[0], columns[1]) < 0 {
		return nil, fmt.Errorf("it lacks %q or %q, and has %q", x, y, rows[0])
	}
	var points []Point
	for _, row := range rows[1:] {
		if row[columns[1]] == "" {
			continue
		}
		var v [2]float64
		for i, column := range columns {
			if v[i], err = strconv.ParseFloat(row[column], 64); err != nil || !(v[i] == 0 || v[i] >= 1e-9 && v[i] <= 1e18) {
				return nil, fmt.Errorf("%q is not zero or a number from 1e-9 to 1e18", row[column])
			}
		}
		points = append(points, Point{v[0], v[1]})
	}
	slices.SortStableFunc(points, func(a, b Point) int { return cmp.Compare(a.X, b.X) })
	return points, nil
}

// The picture, and the edges of the plot inside it.
const (
	width, height            = 760, 340
	left, right, top, bottom = 70, 735, 56, 290
	// A line of at most fewPoints shows each as a dot.
	fewPoints = 40
)

// axis maps values to pixels.
type axis struct {
	ticks    []float64
	log      bool
	from, to float64
}

func linear(highest, from, to float64) axis {
	highest = cmp.Or(highest, 1)
	unit := math.Pow(10, math.Floor(math.Log10(highest/6)))
	step := unit
	for _, factor := range []float64{10, 5, 2} {
		if highest/(factor*unit) <= 6 {
			step = factor * unit
		}
	}
	a := axis{from: from, to: to}
	for i := range int(math.Ceil(highest/step)) + 1 {
		a.ticks = append(a.ticks, float64(i)*step)
	}
	return a
}

func logarithmic(lowest, highest, from, to float64) axis {
	a := axis{log: true, from: from, to: to}
	first := int(math.Floor(math.Log10(lowest)))
	for e := first; e <= max(first+1, int(math.Ceil(math.Log10(highest)))); e++ {
		a.ticks = append(a.ticks, math.Pow10(e))
	}
	return a
}

func (a axis) pixel(v float64) int {
	low, high := a.ticks[0], a.ticks[len(a.ticks)-1]
	if a.log {
		v, low, high = math.Log(max(v, low)), math.Log(low), math.Log(high)
	}
	return int(math.Round(a.from + (a.to-a.from)*(v-low)/(high-low)))
}

func (c Chart) axes() (x, y axis) {
	var maxX, maxY float64
	minY := math.Inf(1) // above zero
	for _, line := range c.Lines {
		for _, p := range line.Points {
			if maxX, maxY = max(maxX, p.X), max(maxY, p.Y); p.Y > 0 {
				minY = min(minY, p.Y)
			}
		}
	}
	if c.LogY && maxY > 0 {
		return linear(maxX, left, right), logarithmic(minY, maxY, bottom, top)
	}
	return linear(maxX, left, right), linear(maxY, bottom, top)
}

// worst keeps the highest point in each column of pixels, so that thinning a long series never hides a spike.
func worst(points []Point, x axis) (kept []Point) {
	for _, p := range points {
		if last := len(kept) - 1; last < 0 || x.pixel(kept[last].X) != x.pixel(p.X) {
			kept = append(kept, p)
		} else if p.Y > kept[last].Y {
			kept[last] = p
		}
	}
	return kept
}

// SVG draws the chart.
func (c Chart) SVG() string {
	var b strings.Builder
	text := func(x, y int, attributes, s string) {
		fmt.Fprintf(&b, "<text x=\"%d\" y=\"%d\" %s>%s</text>\n", x, y, attributes, html.EscapeString(s))
	}
	const centred = `text-anchor="middle"`
	number := func(v float64) string { return strconv.FormatFloat(v, 'f', -1, 32) }
	x, y := c.axes()
	fmt.Fprintf(&b, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`+"\n", width, height)
	b.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	text(left, 22, `font-size="15" font-weight="bold"`, c.Title)
	text((left+right)/2, height-12, centred, c.XLabel)
	text(-(top+bottom)/2, 16, centred+` transform="rotate(-90)"`, c.YLabel)
	for _, v := range y.ticks {
		fmt.Fprintf(&b, `<path d="M%d %dH%d" stroke="#ddd"/>`, left, y.pixel(v), right)
		text(left-6, y.pixel(v)+4, `text-anchor="end"`, number(v))
	}
	for _, v := range x.ticks {
		text(x.pixel(v), bottom+18, centred, number(v))
	}
	for i, note := range c.Notes {
		fmt.Fprintf(&b, `<path d="M%d %dV%d" stroke="#888" stroke-dasharray="3"/>`, x.pixel(note.X), top, bottom)
		text(x.pixel(note.X)+4, top+14+i%3*14, `fill="#555"`, note.Text)
	}
	colours, legend := []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#000"}, left
	for i, line := range c.Lines {
		colour := colours[i%len(colours)]
		fmt.Fprintf(&b, `<polyline fill="none" stroke="%s" stroke-width="1.5" points="`, colour)
		for _, p := range worst(line.Points, x) {
			fmt.Fprintf(&b, "%d,%d ", x.pixel(p.X), y.pixel(p.Y))
		}
		b.WriteString("\"/>\n")
		if len(line.Points) <= fewPoints {
			for _, p := range line.Points {
				fmt.Fprintf(&b, `<circle cx="%d" cy="%d" r="3" fill="%s"/>`, x.pixel(p.X), y.pixel(p.Y), colour)
			}
		}
		if len(c.Lines) > 1 {
			text(legend, 43, `fill="`+colour+`"`, "— "+line.Name)
			legend += 7*len(line.Name) + 30
		}
	}
	return b.String() + "</svg>\n"
}
