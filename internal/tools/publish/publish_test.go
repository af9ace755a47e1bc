package publish

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/internal/learn/tensor"
	"github.com/acfl/acfl/internal/testutil/require"
)

// fakeSource is a cluster whose models hold their own head.
type fakeSource struct {
	task             api.Task
	version, groupID uint64
	fakeGroups
	publishedVersions map[uint64]uint64
	// beforeCall, if set, precedes each call. It can fail the call, or change the cluster.
	beforeCall func() error
}

// fakeGroups is the state that a restore replaces.
type fakeGroups struct {
	// heads has each live group's served models, oldest first.
	heads       map[uint64][]api.Head
	successors  map[uint64]uint64
	withdrawals []api.Withdrawal
	// returnedGroups has the new ID of each group whose merge was rolled back.
	returnedGroups  map[uint64]uint64
	replacedVersion uint64
}

func (g fakeGroups) clone() fakeGroups {
	return fakeGroups{maps.Clone(g.heads), maps.Clone(g.successors), slices.Clone(g.withdrawals), g.returnedGroups, g.replacedVersion}
}

func newFakeSource() *fakeSource {
	return &fakeSource{
		task:    api.Task{TaskID: "first", Tensors: []api.TensorSchema{{Name: "weight", DType: "F32", Shape: []int{1}, Trainable: true}}},
		groupID: 2, fakeGroups: fakeGroups{heads: map[uint64][]api.Head{1: {{}}, 2: {{}}}, successors: map[uint64]uint64{}},
		publishedVersions: map[uint64]uint64{},
	}
}

func (f *fakeSource) getHead(id uint64) api.Head { return f.heads[id][len(f.heads[id])-1] }

func (f *fakeSource) releaseModel(id, contributionVersion uint64) {
	f.version++
	head := api.Head{Entry: api.FormatEntry(id, f.version, 1), Version: f.version, ContributionVersion: contributionVersion}
	f.heads[id] = append(slices.Clip(f.heads[id]), head)
}

func (f *fakeSource) rollBack(id uint64, index int) {
	f.version++
	restored := f.heads[id][index]
	f.withdrawals = append(f.withdrawals, api.Withdrawal{
		After: api.FormatEntry(id, restored.Version, 1), Last: api.FormatEntry(id, f.version, 1),
	})
	restored.ContributionVersion = 0
	f.heads[id] = append(slices.Clone(f.heads[id][:index]), restored)
}

// replaceGroups is a restore over the live task, which keeps only the heads of backup.
func (f *fakeSource) replaceGroups(backup fakeGroups) {
	f.version++
	f.fakeGroups = backup.clone()
	f.withdrawals, f.replacedVersion = nil, f.version
	for id := range f.heads {
		head := f.getHead(id)
		if head.Entry != "" {
			head.Entry, head.Version = api.FormatEntry(id, f.version, 1), f.version
		}
		f.heads[id] = []api.Head{head}
	}
}

func (f *fakeSource) mergeGroup(id, successor uint64) {
	delete(f.heads, id)
	f.successors[id] = successor
}

func (f *fakeSource) resolveGroup(id uint64) uint64 {
	for f.successors[id] != 0 {
		id = f.successors[id]
	}
	return id
}

func (f *fakeSource) beginCall() error {
	if f.beforeCall == nil {
		return nil
	}
	return f.beforeCall()
}

func (f *fakeSource) GetTask(context.Context) (api.Task, error) {
	err := f.beginCall()
	return f.task, err
}

func (f *fakeSource) ListGroups(context.Context) (api.GroupList, error) {
	err := f.beginCall()
	list := api.GroupList{Version: f.version, Withdrawals: f.withdrawals, ReplacedVersion: f.replacedVersion}
	list.PublishedVersions = maps.Clone(f.publishedVersions)
	for _, id := range slices.Sorted(maps.Keys(f.heads)) {
		list.Groups = append(list.Groups, api.Group{ID: id, Head: f.getHead(id), Locales: []api.LocaleShare{{Locale: "de-CH", Share: 1}}})
	}
	return list, err
}

func (f *fakeSource) GetGroupHistory(_ context.Context, id uint64) (api.GroupHistory, error) {
	if err := f.beginCall(); err != nil || f.successors[id] != 0 {
		return api.GroupHistory{
			Successor: api.GroupLabel{ID: f.resolveGroup(id)}, RestoredAs: api.GroupLabel{ID: f.returnedGroups[id]},
		}, err
	}
	return api.GroupHistory{}, api.NewProblem(api.CodeGroupNotFound, "group %d never existed", id)
}

func (f *fakeSource) ListEvents(context.Context, uint64) (events []api.Event, _ error) {
	for id, successor := range f.successors {
		events = append(events, api.Event{Type: api.EventMerge, Group: id, Successor: successor})
	}
	return events, f.beginCall()
}

func encodeModel(head api.Head) []byte {
	builder := tensor.Builder{
		Metadata: map[string]string{"entry": head.Entry, "contribution_version": fmt.Sprint(head.ContributionVersion)},
	}
	builder.AddFloats("weight", []int{1}, []float32{0}, tensor.F32)
	return builder.Encode()
}

func (f *fakeSource) ExportTrainableTensors(_ context.Context, id uint64, _ api.Encoding) (api.Model, error) {
	if err := f.beginCall(); err != nil || f.heads[f.resolveGroup(id)] == nil {
		return api.Model{}, errors.Join(err, errors.New("no model"))
	}
	head := f.getHead(f.resolveGroup(id))
	return api.Model{Group: f.resolveGroup(id), Head: head, Body: encodeModel(head)}, nil
}

func (f *fakeSource) ExportPublicModel(context.Context, uint64, api.Encoding) (api.Model, error) {
	return api.Model{}, errors.New("the task has no running statistics")
}

func (f *fakeSource) RecordPublication(_ context.Context, id uint64, head api.Head) error {
	if err := f.beginCall(); err != nil {
		return err
	}
	if last := f.publishedVersions[id]; head.Version != last && head.ContributionVersion <= last {
		return api.NewProblem(api.CodeOperationRejected, "version %d is public", last)
	}
	f.publishedVersions[id] = head.Version
	return nil
}

func (f *fakeSource) ExportReference(context.Context) ([]byte, error) {
	return encodeModel(api.Head{}), f.beginCall()
}

func (f *fakeSource) ExportFrozenTensors(context.Context) ([]byte, error) {
	return nil, errors.New("the task has no frozen tensors")
}

// runPublisher runs one pass in a new Publisher.
func runPublisher(source Source, directory string, retention time.Duration, replacesModels bool) (api.Manifest, error) {
	publisher := require.Value(Open(source, Options{Directory: directory, Encoding: api.EncodingF32, Retention: retention}))
	defer publisher.Close()
	_, err := publisher.Publish(context.Background(), replacesModels)
	return require.Value(publisher.directory.readManifest()), err
}

func listModelFiles(directory string) (names []string) {
	for _, entry := range require.Value(os.ReadDir(filepath.Join(directory, api.ModelDirectoryName))) {
		names = append(names, entry.Name())
	}
	return names
}

// randomHistory changes a cluster, also during a pass, and checks each manifest against all earlier ones.
type randomHistory struct {
	*rapid.T
	source    *fakeSource
	backups   []fakeGroups
	directory string
	manifests []api.Manifest
}

func (h *randomHistory) changeCluster() {
	f := h.source
	drawGroup := rapid.SampledFrom(slices.Sorted(maps.Keys(f.heads)))
	switch id := drawGroup.Draw(h.T, "group"); rapid.IntRange(0, 10).Draw(h.T, "change") {
	case 5:
		f.rollBack(id, rapid.IntRange(0, len(f.heads[id])-1).Draw(h.T, "checkpoint"))
	case 6:
		f.groupID++
		f.heads[f.groupID] = []api.Head{{}}
	case 7:
		if successor := drawGroup.Draw(h.T, "successor"); successor != id {
			f.mergeGroup(id, successor)
		}
	case 8:
		h.backups = append(h.backups, f.clone())
	case 9:
		f.fakeGroups = rapid.SampledFrom(h.backups).Draw(h.T, "backup").clone()
	case 10:
		f.replaceGroups(rapid.SampledFrom(h.backups).Draw(h.T, "backup"))
	default:
		f.releaseModel(id, f.version+1-min(f.version+1, rapid.Uint64Range(0, 4).Draw(h.T, "lag")))
	}
}

// runPass interrupts some passes by a panic, which leaves the files as a crash in a write does.
func (h *randomHistory) runPass() {
	type crash struct{}
	h.source.beforeCall = func() error {
		switch rapid.IntRange(0, 24).Draw(h.T, "fault") {
		case 10:
			for _, subdirectory := range []string{"", api.ModelDirectoryName} {
				require.NoError(h.T, os.WriteFile(filepath.Join(h.directory, subdirectory, temporaryFileName), make([]byte, 4096), 0o600))
			}
			panic(crash{})
		case 11:
			return errors.New("unavailable")
		case 12, 13:
			h.changeCluster()
		}
		return nil
	}
	defer func() {
		if cause := recover(); cause != nil && cause != (crash{}) {
			panic(cause)
		}
	}()
	manifest, _ := runPublisher(h.source, h.directory, time.Hour, rapid.Bool().Draw(h.T, "replacesModels"))
	h.checkManifest(manifest)
	for _, name := range listModelFiles(h.directory) {
		require.True(h.T, slices.ContainsFunc(h.manifests, func(published api.Manifest) bool {
			return slices.ContainsFunc(published.ListFiles(), func(file api.File) bool { return file.GetName() == name })
		}), "no manifest has named the file %s", name)
	}
}

func (h *randomHistory) checkManifest(manifest api.Manifest) {
	last := h.manifests[len(h.manifests)-1]
	if reflect.DeepEqual(manifest, last) {
		return
	}
	require.True(h.T, manifest.Sequence > last.Sequence, "sequence %d follows %d", manifest.Sequence, last.Sequence)
	for _, withdrawal := range last.Withdrawals {
		require.True(h.T, slices.Contains(manifest.Withdrawals, withdrawal), "the withdrawal %v is gone", withdrawal)
	}
	for _, group := range manifest.Groups {
		require.True(h.T, !api.IsWithdrawn(group.Entry, manifest.Withdrawals), "entry %s is withdrawn", group.Entry)
		require.True(h.T, slices.Contains(manifest.Locales["de"], group.ID), "group %d has no locale", group.ID)
		if previous := h.findLastModel(group.ID); previous == nil || previous.Model != group.Model {
			h.checkFurtherClients(group)
		}
	}
	h.manifests = append(h.manifests, manifest)
	for _, published := range h.manifests[1:] {
		for _, group := range published.Groups {
			require.True(h.T, group.Version >= manifest.ReplacedVersion ||
				api.IsWithdrawn(group.Entry, manifest.Withdrawals) || h.isRestoredPast(group),
				"entry %s has outlived the restore of version %d", group.Entry, manifest.ReplacedVersion)
		}
		for _, file := range published.ListFiles() {
			require.True(h.T, api.DescribeFile(h.readFile(file)) == file, "the file %v has changed", file)
		}
	}
}

// isRestoredPast reports whether group was first published after the last replacement had been, as from an earlier backup in a new cluster.
func (h *randomHistory) isRestoredPast(group api.PublishedGroup) bool {
	index := slices.IndexFunc(h.manifests, func(manifest api.Manifest) bool {
		return slices.ContainsFunc(manifest.Groups, func(other api.PublishedGroup) bool { return other.Entry == group.Entry })
	})
	return h.manifests[index].ReplacedVersion == h.manifests[len(h.manifests)-1].ReplacedVersion
}

// findLastModel returns nil if the group id was never published.
func (h *randomHistory) findLastModel(id uint64) *api.PublishedGroup {
	for _, manifest := range slices.Backward(h.manifests) {
		if group := manifest.FindGroup(id); group != nil {
			return group
		}
	}
	return nil
}

func (h *randomHistory) readFile(file api.File) []byte {
	return require.Value(os.ReadFile(filepath.Join(h.directory, api.ModelDirectoryName, file.GetName())))
}

func (h *randomHistory) checkFurtherClients(group api.PublishedGroup) {
	metadata := require.Value(tensor.Parse(h.readFile(group.Model))).Metadata
	var contributionVersion uint64
	require.Value(fmt.Sscan(metadata["contribution_version"], &contributionVersion))
	require.True(h.T, metadata["entry"] == group.Entry && contributionVersion > 0, "group %+v has the model %v", group, metadata)
	for _, manifest := range h.manifests {
		if earlier := manifest.FindGroup(group.ID); earlier != nil && earlier.Version >= contributionVersion {
			h.Fatalf("entry %s has its clients from version %d on, and follows entry %s", group.Entry, contributionVersion, earlier.Entry)
		}
	}
}

func TestEveryPublishedModelHasFurtherClients(t *testing.T) {
	rapid.Check(t, func(property *rapid.T) {
		h := &randomHistory{T: property, source: newFakeSource(), directory: t.TempDir(), manifests: []api.Manifest{{}}}
		h.backups = []fakeGroups{h.source.clone()}
		for range 12 {
			for range rapid.IntRange(1, 4).Draw(property, "change count") {
				h.changeCluster()
			}
			h.runPass()
		}
	})
}

func listEntries(manifest api.Manifest) (entries []string) {
	for _, group := range manifest.Groups {
		entries = append(entries, fmt.Sprintf("%d.%04d", api.GetEntryGroup(group.Entry), group.Version))
	}
	return entries
}

func TestPublisherFollowsReleasesMergesRollbacksAndRestores(t *testing.T) {
	source, directory := newFakeSource(), t.TempDir()
	expectEntries := func(replacesModels bool, expected ...string) api.Manifest {
		t.Helper()
		manifest := require.Value(runPublisher(source, directory, 0, replacesModels))
		require.True(t, slices.Equal(listEntries(manifest), expected), "the entries are %v, expected %v", listEntries(manifest), expected)
		require.True(t, len(listModelFiles(directory)) == len(expected)+1, "the files are %v", listModelFiles(directory))
		return manifest
	}
	source.releaseModel(1, 0)
	expectEntries(true)
	source.releaseModel(1, 1)
	source.releaseModel(2, 1)
	first := expectEntries(false, "1.0002", "2.0003")
	source.releaseModel(1, 2)
	require.True(t, expectEntries(true, "1.0002", "2.0003").Sequence == first.Sequence, "an equal manifest was written again")
	source.releaseModel(1, 3)
	expectEntries(false, "1.0002", "2.0003")
	expectEntries(true, "1.0005", "2.0003")
	source.rollBack(1, 2)
	expectEntries(false, "2.0003")

	source.releaseModel(2, 2)
	backup := source.clone()
	source.mergeGroup(2, 1)
	require.True(t, expectEntries(true, "2.0003").Successors[2] == 1, "group 2 has no successor")
	source.releaseModel(1, 7)
	require.True(t, expectEntries(true, "1.0008").Successors[2] == 1, "group 2 has no successor")
	source.fakeGroups = backup
	require.True(t, len(expectEntries(true, "1.0008").Successors) == 0, "the restored group has a successor")

	source.task.Privacy = &api.PrivacyOptions{}
	expectEntries(true, "1.0008", "2.0007")
}

func TestWithdrawnModelLeavesAtOnceAndItsReplacementNeedsFurtherClients(t *testing.T) {
	for name, withdraw := range map[string]func(*fakeSource, fakeGroups){
		"rollback": func(source *fakeSource, _ fakeGroups) { source.rollBack(1, 1) },
		"restore":  (*fakeSource).replaceGroups,
	} {
		source, directory := newFakeSource(), t.TempDir()
		source.releaseModel(1, 1)
		backup := source.clone()
		source.releaseModel(1, 2)
		withdrawn := require.Value(runPublisher(source, directory, 0, true)).Groups[0].Entry
		withdraw(source, backup)
		manifest := require.Value(runPublisher(source, directory, 0, false))
		require.True(t, len(manifest.Groups) == 0 && api.IsWithdrawn(withdrawn, manifest.Withdrawals), "%s: the manifest is %+v", name, manifest)
		source.releaseModel(1, source.version)
		manifest = require.Value(runPublisher(source, directory, 0, false))
		require.True(t, len(manifest.Groups) == 1 && manifest.Groups[0].Entry == source.getHead(1).Entry,
			"%s: the groups are %+v", name, manifest.Groups)
	}
}

func TestMergedGroupKeepsAModelThroughTheMergeAndItsRollback(t *testing.T) {
	source, directory := newFakeSource(), t.TempDir()
	expectEntries := func(expected ...string) api.Manifest {
		t.Helper()
		manifest := require.Value(runPublisher(source, directory, 0, true))
		require.True(t, slices.Equal(listEntries(manifest), expected), "the entries are %v, expected %v", listEntries(manifest), expected)
		return manifest
	}
	source.releaseModel(2, 1)
	source.releaseModel(1, 1)
	expectEntries("1.0002", "2.0001")
	merged := source.getHead(2)
	source.mergeGroup(2, 1)
	expectEntries("1.0002", "2.0001")
	source.releaseModel(1, 3)
	expectEntries("1.0003")

	source.rollBack(1, 1)
	merged.ContributionVersion = 0
	source.heads[3], source.returnedGroups = []api.Head{merged}, map[uint64]uint64{2: 3}
	require.True(t, expectEntries().Successors[2] == 3, "group 2 is not redirected to its new ID")
	source.releaseModel(3, source.version)
	expectEntries("3.0005")
}

func TestFirstManifestAfterRestoreWithdrawsEveryEarlierModel(t *testing.T) {
	source := newFakeSource()
	source.heads[3] = []api.Head{{}}
	source.mergeGroup(3, 1)
	var entries []string
	for id := range uint64(3) {
		source.version++
		entries = append(entries, api.FormatEntry(id+1, source.version, 1))
	}
	source.replaceGroups(source.clone())
	source.releaseModel(1, source.version)
	manifest := require.Value(runPublisher(source, t.TempDir(), 0, true))
	for _, entry := range entries {
		require.True(t, api.IsWithdrawn(entry, manifest.Withdrawals), "entry %s is not among the withdrawals %v", entry, manifest.Withdrawals)
	}
	require.True(t, len(manifest.Groups) == 1, "the groups are %+v, expected the model from after the restore", manifest.Groups)
}

func TestRollbackToTheInitialModelExemptsNoLaterModel(t *testing.T) {
	source, directory := newFakeSource(), t.TempDir()
	source.releaseModel(1, 1)
	require.Value(runPublisher(source, directory, 0, true))
	source.rollBack(1, 0)
	require.Value(runPublisher(source, directory, 0, true))
	source.releaseModel(1, 0)
	manifest := require.Value(runPublisher(source, directory, 0, true))
	require.True(t, len(manifest.Groups) == 0, "a model of too few clients is published: %+v", manifest.Groups)
}

func TestRestoreWithdrawsTheEntryThatAChildHasFromItsParent(t *testing.T) {
	source, directory := newFakeSource(), t.TempDir()
	backup := source.clone()
	source.releaseModel(1, 1)
	source.heads = map[uint64][]api.Head{1: {{}}, 2: source.heads[1]}
	entry := require.Value(runPublisher(source, directory, 0, true)).Groups[0].Entry
	source.replaceGroups(backup)
	manifest := require.Value(runPublisher(source, directory, 0, true))
	require.True(t, api.IsWithdrawn(entry, manifest.Withdrawals), "entry %s is not among the withdrawals %v", entry, manifest.Withdrawals)
}

func TestDirectoryOfAnotherTaskOrPublisherIsRefused(t *testing.T) {
	source, directory := newFakeSource(), t.TempDir()
	source.releaseModel(1, 1)
	first := require.Value(runPublisher(source, directory, time.Hour, true))

	options := Options{Directory: directory, Encoding: api.EncodingI8}
	publisher := require.Value(Open(source, options))
	_, err := Open(source, options)
	require.ErrorContains(t, err, "another publisher")
	require.NoError(t, publisher.Close())

	recreated, other := newFakeSource(), newFakeSource()
	other.task.TaskID, other.version = "second", 9
	for _, source := range []*fakeSource{recreated, other} {
		manifest, err := runPublisher(source, directory, time.Hour, true)
		require.True(t, errors.Is(err, ErrOtherTask) && reflect.DeepEqual(manifest, first),
			"error = %v, with the manifest %+v", err, manifest)
	}
	require.NoError(t, os.Remove(filepath.Join(directory, api.ManifestFileName)))
	time.Sleep(2 * time.Millisecond)
	require.True(t, require.Value(runPublisher(other, directory, time.Hour, true)).Sequence > first.Sequence, "the sequence has restarted")
}

func TestLocalesRankGroupsByTheirClients(t *testing.T) {
	newGroup := func(id uint64, clientCount float64, locales ...api.LocaleShare) api.Group {
		return api.Group{ID: id, GroupFleet: api.GroupFleet{FleetShare: clientCount / 10_000}, Locales: locales}
	}
	live := []api.Group{
		newGroup(1, 1000, api.LocaleShare{Locale: "de-DE", Share: 0.95}, api.LocaleShare{Locale: "de-CH", Share: 0.05}),
		newGroup(2, 100, api.LocaleShare{Locale: "de-CH", Share: 1}),
		newGroup(3, 500, api.LocaleShare{Locale: "zh-Hant-TW", Share: 1}),
		newGroup(4, 2000),
		newGroup(6, 9000, api.LocaleShare{Locale: "fr", Share: 1}),
	}
	manifest := &api.Manifest{Groups: []api.PublishedGroup{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}}}
	actual, unpublished := rankLocales(manifest, live, map[string][]uint64{"de": {5, 1}, "it": {4, 3}})
	expected := map[string][]uint64{
		"": {4, 1, 3, 2, 5}, "de": {1, 2, 5}, "de-ch": {2, 1, 5}, "de-de": {1, 2, 5},
		"it": {4}, "zh": {3}, "zh-hant": {3}, "zh-hant-tw": {3}, "fr": {}, "es": {4, 1, 3, 2, 5},
	}
	manifest.Locales = actual
	for tag, ids := range expected {
		groups := manifest.ListLocaleGroups(tag)
		require.True(t, slices.Equal(groups, ids), "the groups of %q are %v, expected %v", tag, groups, ids)
		require.True(t, slices.Contains(unpublished, tag) == (tag == "fr"), "the unpublished locales are %v, expected fr", unpublished)
	}
}

func TestSecondDirectoryGetsNoModelOfFewFurtherClients(t *testing.T) {
	source := newFakeSource()
	source.releaseModel(1, 1)
	first := require.Value(runPublisher(source, t.TempDir(), 0, true))
	require.True(t, len(first.Groups) == 1, "the first directory has the groups %+v", first.Groups)
	source.releaseModel(1, 1)
	second := require.Value(runPublisher(source, t.TempDir(), 0, true))
	require.True(t, len(second.Groups) == 0, "the second directory has a model whose clients overlap the first one's")
}

func TestNodeOfThePreviousReleaseDoesNotClearNeedsLocalStatistics(t *testing.T) {
	source, directory := newFakeSource(), t.TempDir()
	for _, isReported := range []bool{true, false} {
		source.task.NeedsLocalStatistics = isReported
		require.True(t, require.Value(runPublisher(source, directory, 0, true)).NeedsLocalStatistics, "the manifest lacks the field")
	}
}

func TestLocalesIgnoreClientsWithoutHint(t *testing.T) {
	shares := []api.LocaleShare{{Locale: "de", Share: 1}}
	live := []api.Group{
		{ID: 1, GroupFleet: api.GroupFleet{FleetShare: 0.115}, Locales: shares, UnhintedShare: 0.7},
		{ID: 2, GroupFleet: api.GroupFleet{FleetShare: 0.06}, Locales: shares},
	}
	locales, _ := rankLocales(&api.Manifest{Groups: []api.PublishedGroup{{ID: 1}, {ID: 2}}}, live, nil)
	require.True(t, slices.Equal(locales["de"], []uint64{2, 1}), "the groups of de are %v, expected group 2 first", locales["de"])
}

func TestUnpublishedDialectGetsOnlyAModelOfItsLanguageAndScript(t *testing.T) {
	var live []api.Group
	for index, shares := range []map[string]float64{
		{"fr": 0.7, "de-CH": 0.2, "nl": 0.1}, {"de-DE": 1}, {"zh-CN": 1}, {"de-CH": 1}, {"nl": 1}, {"zh-TW": 1},
	} {
		group := api.Group{ID: uint64(index + 1), GroupFleet: api.GroupFleet{FleetShare: 0.1}}
		for tag, share := range shares {
			group.Locales = append(group.Locales, api.LocaleShare{Locale: tag, Share: share})
		}
		live = append(live, group)
	}
	manifest := &api.Manifest{Groups: []api.PublishedGroup{{ID: 1}, {ID: 2}, {ID: 3}}}
	manifest.Locales, manifest.UnpublishedLocales = rankLocales(manifest, live, nil)
	for tag, expected := range map[string]bool{"de-CH": false, "de-AT": false, "nl": true, "zh-TW": true} {
		isUnpublished := slices.Contains(manifest.UnpublishedLocales, manifest.FindLocaleKey(tag))
		require.True(t, isUnpublished == expected, "%s: the unpublished locales are %v", tag, manifest.UnpublishedLocales)
	}
	groups := manifest.ListLocaleGroups("de-CH")
	require.True(t, slices.Equal(groups, []uint64{2, 1}), "the groups of de-CH are %v, expected [2 1]", groups)
}
