package layout_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// prose gives a page without its blocks of code.
func prose(t *testing.T, page string) string {
	text, err := os.ReadFile(page)
	if err != nil {
		t.Fatal(err)
	}
	return regexp.MustCompile("(?s)```.*?```").ReplaceAllString(string(text), "")
}

func hasHeading(text, anchor string) bool {
	punctuation := regexp.MustCompile(`[^\pL\pN _-]`)
	for _, heading := range regexp.MustCompile(`(?m)^#+ (.*)$`).FindAllStringSubmatch(text, -1) {
		if strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-") == anchor {
			return true
		}
	}
	return false
}

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	link, checked := regexp.MustCompile(`\]\(([^)#:\s]*)(?:#([^)\s]+))?\)`), 0
	folders(t, func(dir string) {
		pages, _ := filepath.Glob(filepath.Join(root, dir, "*.md"))
		for _, page := range pages {
			for _, found := range link.FindAllStringSubmatch(prose(t, page), -1) {
				checked++
				target := page
				if found[1] != "" {
					target = filepath.Join(root, dir, found[1])
				}
				if _, err := os.Stat(target); err != nil {
					t.Errorf("%s links to %s, which does not exist", page, found[1])
				} else if found[2] != "" && !hasHeading(prose(t, target), found[2]) {
					t.Errorf("%s links to #%s, and %s has no such heading", page, found[2], target)
				}
			}
		}
	})
	if checked == 0 {
		t.Error("no link was found")
	}
}
