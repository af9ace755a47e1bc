package api

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// The layout of a published directory. docs/delivery.md describes it.
const (
	ManifestFileName      = "manifest.json"
	ManifestFormatVersion = 1
	MaxManifestBytes      = 16 << 20
	// ModelDirectoryName holds the immutable files, each under File.GetName.
	ModelDirectoryName = "models"
)

// Manifest lists the models that a static host serves.
type Manifest struct {
	FormatVersion int    `json:"format_version"`
	TaskID        string `json:"task_id"`
	// Sequence grows with each manifest of a directory.
	Sequence uint64         `json:"sequence"`
	Tensors  []TensorSchema `json:"tensors"`
	// Initial holds the trainable tensors of the initial model.
	Initial File `json:"initial"`
	// Frozen is nil unless a tensor IsServedFrozen.
	Frozen *File            `json:"frozen,omitempty"`
	Groups []PublishedGroup `json:"groups"`
	// Successors maps each merged or retired group that was published to the live group with its clients.
	Successors map[uint64]uint64 `json:"successors"`
	// Locales maps lowercase language tags, and "" for any other, to IDs of Groups, best first.
	Locales map[string][]uint64 `json:"locales"`
	// UnpublishedLocales are the keys of Locales whose best group is not among Groups, nor is another of their language and script.
	UnpublishedLocales []string     `json:"unpublished_locales,omitempty"`
	Withdrawals        []Withdrawal `json:"withdrawals"`
	// NeedsLocalStatistics is that of the Task.
	NeedsLocalStatistics bool `json:"needs_local_statistics,omitempty"`

	// Only a publisher reads the remaining fields.

	// LatestVersions has the highest published version of every group, also of one that is gone.
	// It has 0 for a group of which only another group has published an entry.
	LatestVersions map[uint64]uint64 `json:"latest_versions"`
	// ReplacedVersion is the highest GroupList.ReplacedVersion that Withdrawals covers.
	ReplacedVersion uint64 `json:"replaced_version,omitempty"`
}

// PublishedGroup is the latest published model of a group.
type PublishedGroup struct {
	ID uint64 `json:"id"`
	// Version is the version at which the cluster released the model.
	Version uint64 `json:"version"`
	// Entry is the Head.Entry of the model.
	Entry string `json:"entry"`
	Model File   `json:"model"`
	// EndedVersion is the task's version at which a publisher first found the group merged or retired, or 0.
	EndedVersion uint64 `json:"ended_version,omitempty"`
}

// FormatEntry returns the Head.Entry of a model that group released. The bytewise order of a group's entries is that of their releases.
func FormatEntry(group, version uint64, index uint32) string {
	return fmt.Sprintf("%d.%016x.%08x", group, version, index)
}

// GetEntryGroup returns the first argument of FormatEntry, or 0 for other text.
func GetEntryGroup(entry string) uint64 {
	prefix, _, _ := strings.Cut(entry, ".")
	group, _ := strconv.ParseUint(prefix, 10, 64)
	return group
}

// Withdrawal holds the entries that a rollback or a restore has withdrawn: in bytewise order, those above After, up to and including Last.
type Withdrawal struct {
	After string `json:"after"`
	Last  string `json:"last"`
}

// IsWithdrawn reports whether one of withdrawals holds entry.
func IsWithdrawn(entry string, withdrawals []Withdrawal) bool {
	return slices.ContainsFunc(withdrawals, func(w Withdrawal) bool { return w.After < entry && entry <= w.Last })
}

var fileNamePattern = regexp.MustCompile(`^[0-9a-f]{64}\.safetensors$`)

// GetName returns the name of a published file.
func (f File) GetName() string { return f.SHA256 + ".safetensors" }

// IsPublishedFileName reports whether name can be a result of File.GetName.
func IsPublishedFileName(name string) bool { return fileNamePattern.MatchString(name) }

// FindGroup returns nil if the group id has no published model.
func (m *Manifest) FindGroup(id uint64) *PublishedGroup {
	if index := slices.IndexFunc(m.Groups, func(group PublishedGroup) bool { return group.ID == id }); index >= 0 {
		return &m.Groups[index]
	}
	return nil
}

// ListFiles returns the files that m refers to.
func (m *Manifest) ListFiles() []File {
	files := []File{m.Initial}
	if m.Frozen != nil {
		files = append(files, *m.Frozen)
	}
	for _, group := range m.Groups {
		files = append(files, group.Model)
	}
	return files
}

// Validate refuses JSON that is no manifest of this format.
func (m *Manifest) Validate() error {
	if m.FormatVersion != ManifestFormatVersion {
		return fmt.Errorf("format_version is %d, expected %d", m.FormatVersion, ManifestFormatVersion)
	}
	if m.TaskID == "" || len(m.Tensors) == 0 {
		return errors.New("it has no task_id or no tensors")
	}
	for _, file := range m.ListFiles() {
		if !IsPublishedFileName(file.GetName()) {
			return fmt.Errorf("a sha256 is %.80q, expected 64 lowercase hexadecimal digits", file.SHA256)
		}
	}
	return nil
}

// GetParentLocale returns tag without its last subtag. The parent of a language is "".
func GetParentLocale(tag string) string { return tag[:max(strings.LastIndexByte(tag, '-'), 0)] }

// ListLocaleGroups returns the IDs of the groups for locale.
func (m *Manifest) ListLocaleGroups(locale string) []uint64 {
	return m.Locales[m.FindLocaleKey(locale)]
}

// FindLocaleKey returns the longest prefix of FormatLocaleKey(locale) that m lists.
func (m *Manifest) FindLocaleKey(locale string) string {
	key := FormatLocaleKey(locale)
	for key != "" && m.Locales[key] == nil {
		key = GetParentLocale(key)
	}
	return key
}
