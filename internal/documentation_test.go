package internal

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/acfl/acfl/internal/testutil/require"
)

var (
	codeBlockPattern   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern    = regexp.MustCompile("`[^`\n]*`")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s:]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

// readProse returns the Markdown file at path without its code blocks.
func readProse(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return codeBlockPattern.ReplaceAllString(string(content), "")
}

// listAnchors returns the anchors that GitHub gives the headings of the Markdown file at path.
func listAnchors(t *testing.T, path string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(readProse(t, path), -1) {
		words := punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}

func TestRelativeLinksOfDocumentsResolve(t *testing.T) {
	var paths []string
	for _, pattern := range []string{"../*.md", "../*/*.md", "../*/*/*.md"} {
		matches, err := filepath.Glob(pattern)
		require.NoError(t, err)
		paths = append(paths, matches...)
	}
	paths = slices.DeleteFunc(paths, func(path string) bool { return strings.HasPrefix(path, "../.") })
	if !slices.Contains(paths, "../docs/api.md") {
		t.Fatalf("paths %v lack docs/api.md", paths)
	}
	for _, path := range paths {
		prose := codeSpanPattern.ReplaceAllString(readProse(t, path), "")
		for _, link := range linkPattern.FindAllStringSubmatch(prose, -1) {
			file, anchor, hasAnchor := strings.Cut(link[1], "#")
			target := path
			if file != "" {
				target = filepath.Join(filepath.Dir(path), file)
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s links to %s: %v", path, link[1], err)
			} else if hasAnchor && !slices.Contains(listAnchors(t, target), anchor) {
				t.Errorf("%s links to %s, but that file has no such heading", path, link[1])
			}
		}
	}
}
