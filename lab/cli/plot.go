package cli

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/plot"
)

func plotCommand() *cobra.Command {
	var chart plot.Chart
	var x string
	var columns, notes []string
	cmd := &cobra.Command{
		Use:   "plot FILE.csv...",
		Short: "Draw age over time, or other columns of CSV files, as SVG",
		Long:  "Each column of each file is a line. Where points share a column of pixels, the line takes the highest.",
		Example: `  tidemark-lab plot --log --note '120=a node stalls' age.csv > age.svg
  tidemark-lab plot -x nodes -y coordinator,etcd --y-label cores cost.csv > cost.svg`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			for _, note := range notes {
				at, text, _ := strings.Cut(note, "=")
				value, err := strconv.ParseFloat(at, 64)
				if err != nil {
					return problem.New(problem.BadConfig, "cannot place the note %q", note).WithHint("Write it like 120=failover.")
				}
				chart.Notes = append(chart.Notes, plot.Note{X: value, Text: text})
			}
			for _, path := range paths {
				file, err := os.ReadFile(path)
				if err != nil {
					return err
				}
				for _, y := range columns {
					line := plot.Line{Name: y}
					if len(paths) > 1 {
						line.Name = strings.TrimSuffix(filepath.Base(path), ".csv") + " " + y
					}
					if line.Points, err = plot.Read(bytes.NewReader(file), x, y); err != nil {
						return problem.New(problem.BadConfig, "cannot plot %s: %w", path, err).WithHint("Name columns of numbers with -x and -y.")
					}
					chart.Lines = append(chart.Lines, line)
				}
			}
			chart.XLabel, chart.YLabel = cmp.Or(chart.XLabel, x), cmp.Or(chart.YLabel, strings.Join(columns, ", "))
			_, err := fmt.Fprint(cmd.OutOrStdout(), chart.SVG())
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVarP(&x, "x", "x", "seconds", "the column for the x axis")
	flags.StringSliceVarP(&columns, "y", "y", []string{"age_ms"}, "the columns to draw")
	flags.BoolVar(&chart.LogY, "log", false, "make the y axis logarithmic")
	flags.StringVar(&chart.Title, "title", "", "the heading")
	flags.StringVar(&chart.XLabel, "x-label", "", "the x axis's label (default: its column)")
	flags.StringVar(&chart.YLabel, "y-label", "", "the y axis's label (default: its columns)")
	flags.StringArrayVar(&notes, "note", nil, "mark a place on the x axis, as X=TEXT")
	return cmd
}
