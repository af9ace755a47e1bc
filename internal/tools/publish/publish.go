// Package publish writes a task's models to a directory that any static host can serve.
//
// Its state is the manifest and the cluster's record of the public models, so a publisher can stop at any point and another can continue. These invariants hold:
//
//   - Every file that a manifest names is durable before it, and stays for Options.Retention after it.
//   - Each manifest has a higher sequence than all before it.
//   - A group's model holds updates of min_publication_clients distinct clients that the group applied after it released
//     all its previously published models, in any directory. Only a private task is exempt.
//   - No manifest has a withdrawn model, or forgets a withdrawal.
package publish

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/acfl/acfl/api"
	"github.com/acfl/acfl/client"
	"github.com/acfl/acfl/internal/learn/task"
	"github.com/acfl/acfl/internal/learn/tensor"
)

// Source is the part of client.Admin that a Publisher calls.
type Source interface {
	GetTask(ctx context.Context) (api.Task, error)
	ListGroups(ctx context.Context) (api.GroupList, error)
	ListEvents(ctx context.Context, after uint64) ([]api.Event, error)
	GetGroupHistory(ctx context.Context, group uint64) (api.GroupHistory, error)
	ExportTrainableTensors(ctx context.Context, group uint64, encoding api.Encoding) (api.Model, error)
	ExportPublicModel(ctx context.Context, group uint64, encoding api.Encoding) (api.Model, error)
	RecordPublication(ctx context.Context, group uint64, head api.Head) error
	ExportReference(ctx context.Context) ([]byte, error)
	ExportFrozenTensors(ctx context.Context) ([]byte, error)
}

// Options configure a Publisher.
type Options struct {
	Directory string
	// Encoding is any but api.EncodingPacked.
	Encoding api.Encoding
	// Retention is the time for which a file stays after its last manifest.
	Retention time.Duration
}

// ErrOtherTask is wrapped by the error of a directory whose manifest does not continue in the source's task.
var ErrOtherTask = errors.New(
	"publish to another directory, or delete its " + api.ManifestFileName + " to replace the models on all devices")

// Publisher is the only writer of a directory.
type Publisher struct {
	source    Source
	options   Options
	directory *directory
}

// Open locks options.Directory until Close, and creates it if it is absent.
func Open(source Source, options Options) (*Publisher, error) {
	if _, err := tensor.GetDType(options.Encoding); err != nil || options.Encoding == api.EncodingPacked {
		return nil, fmt.Errorf("the encoding is %q, expected f32, f16, bf16 or i8", options.Encoding)
	}
	directory, err := openDirectory(options.Directory)
	if err != nil {
		return nil, err
	}
	return &Publisher{source, options, directory}, nil
}

// Close releases the directory.
func (p *Publisher) Close() error { return p.directory.lock.Close() }

// Result describes the directory after Publish.
type Result struct {
	Sequence uint64 `json:"sequence"`
	// IsChanged is set if the call wrote a manifest.
	IsChanged  bool `json:"changed"`
	GroupCount int  `json:"group_count"`
	// UpdatedGroups have a new model. WithheldGroups serve a model with too few further clients, or without matching statistics.
	UpdatedGroups  []uint64 `json:"updated_groups"`
	WithheldGroups []uint64 `json:"withheld_groups"`
}

// pass is one call of Publish.
type pass struct {
	*Publisher
	task    api.Task
	version uint64
	live    []api.Group
	// publishedVersions is that of api.GroupList.
	publishedVersions map[uint64]uint64
	previous, next    api.Manifest
	result            Result
}

// Publish brings the directory up to date. Unless replacesModels is set, a published model changes only after a rollback.
// If only some groups fail, it publishes the others, and returns its result together with the error.
func (p *Publisher) Publish(ctx context.Context, replacesModels bool) (Result, error) {
	if err := p.directory.deleteUnusedFiles(p.options.Retention); err != nil {
		return Result{}, err
	}
	result, err := p.runPass(ctx, replacesModels)
	return result, errors.Join(err, p.directory.deleteUnusedFiles(p.options.Retention))
}

func (p *Publisher) runPass(ctx context.Context, replacesModels bool) (Result, error) {
	s := pass{Publisher: p, result: Result{UpdatedGroups: []uint64{}, WithheldGroups: []uint64{}}}
	var err error
	if s.previous, err = p.directory.readManifest(); err != nil {
		return Result{}, err
	}
	if err := s.beginManifest(ctx); err != nil {
		return Result{}, err
	}
	if err := s.findSuccessors(ctx); err != nil {
		return Result{}, err
	}
	var groupErrors []error
	for _, group := range s.live {
		if err := s.publishGroup(ctx, group, replacesModels); err != nil {
			groupErrors = append(groupErrors, fmt.Errorf("group %d: %w", group.ID, err))
			if client.HasCode(err, api.CodeTaskNotFound) || ctx.Err() != nil {
				return Result{}, err
			}
		}
	}
	s.dropEndedGroups()
	if err := s.commitManifest(ctx, replacesModels); err != nil {
		return Result{}, err
	}
	for _, file := range s.next.ListFiles() {
		if !p.directory.hasFile(file) {
			groupErrors = append(groupErrors,
				fmt.Errorf("%s is missing or truncated, so its devices get errors until it is replaced", p.directory.getPath(file)))
		}
	}
	return s.result, errors.Join(groupErrors...)
}

// beginManifest makes s.next a copy of s.previous with the files of the task, and all withdrawals.
func (s *pass) beginManifest(ctx context.Context) (err error) {
	if s.task, err = s.source.GetTask(ctx); err != nil {
		return err
	}
	list, err := s.source.ListGroups(ctx)
	if err != nil {
		return err
	}
	if s.previous.TaskID != "" && s.previous.TaskID != s.task.TaskID {
		return fmt.Errorf("%s has the models of task %s, not of %s; %w",
			s.options.Directory, s.previous.TaskID, s.task.TaskID, ErrOtherTask)
	}
	// A restore continues from a higher version. A default task that release 0.4.0 created again has the same ID, and does not.
	for _, version := range s.previous.LatestVersions {
		if version > list.Version {
			return fmt.Errorf("%s has a model of version %d, but the task is at %d; %w",
				s.options.Directory, version, list.Version, ErrOtherTask)
		}
	}
	s.version, s.live, s.next = list.Version, list.Groups, api.Manifest{
		FormatVersion: api.ManifestFormatVersion, TaskID: s.task.TaskID, Sequence: s.previous.Sequence, Tensors: s.task.Tensors,
		Initial: s.previous.Initial, Frozen: s.previous.Frozen, Groups: append([]api.PublishedGroup{}, s.previous.Groups...),
		Locales: s.previous.Locales, UnpublishedLocales: s.previous.UnpublishedLocales,
		// A node of release 0.4.0 omits the field.
		NeedsLocalStatistics: s.task.NeedsLocalStatistics || s.previous.NeedsLocalStatistics,
		Withdrawals:          append([]api.Withdrawal{}, s.previous.Withdrawals...),
		LatestVersions:       map[uint64]uint64{}, ReplacedVersion: max(s.previous.ReplacedVersion, list.ReplacedVersion),
	}
	maps.Copy(s.next.LatestVersions, s.previous.LatestVersions)
	// Another directory, or a lost manifest, can have later models.
	s.publishedVersions = list.PublishedVersions
	for id, version := range list.PublishedVersions {
		s.next.LatestVersions[id] = max(s.next.LatestVersions[id], version)
	}
	// A restore forgets the rollbacks since the backup, and release 0.4.0 old ones.
	for _, withdrawal := range list.Withdrawals {
		if !slices.Contains(s.next.Withdrawals, withdrawal) {
			s.next.Withdrawals = append(s.next.Withdrawals, withdrawal)
		}
	}
	if list.ReplacedVersion > s.previous.ReplacedVersion {
		if err := s.withdrawReplacedModels(ctx, list.ReplacedVersion); err != nil {
			return err
		}
	}
	s.next.Groups = slices.DeleteFunc(s.next.Groups, func(group api.PublishedGroup) bool { return s.isWithdrawn(group.Entry) })
	return s.publishTaskFiles(ctx)
}

// withdrawReplacedModels withdraws each model from before the restore at replacedVersion.
func (s *pass) withdrawReplacedModels(ctx context.Context, replacedVersion uint64) error {
	// Devices can hold models of a manifest that is lost, so this names every group that the task has had.
	events, err := s.source.ListEvents(ctx, 0)
	if err != nil {
		return err
	}
	ids := slices.Collect(maps.Keys(s.next.LatestVersions))
	for _, event := range events {
		if event.Successor != 0 {
			ids = append(ids, event.Group)
		}
	}
	for _, group := range s.live {
		ids = append(ids, group.ID)
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		// The entries of that version start at index 1.
		withdrawal := api.Withdrawal{After: api.FormatEntry(id, 0, 0), Last: api.FormatEntry(id, replacedVersion, 0)}
		s.next.Withdrawals = append(s.next.Withdrawals, withdrawal)
	}
	return nil
}

func (s *pass) isWithdrawn(entry string) bool { return api.IsWithdrawn(entry, s.next.Withdrawals) }

func (s *pass) publishTaskFiles(ctx context.Context) error {
	if !s.directory.hasFile(s.next.Initial) {
		body, err := s.encodeInitialModel(ctx)
		if err == nil {
			s.next.Initial, err = s.directory.writeFile(body)
		}
		if err != nil {
			return fmt.Errorf("the initial model: %w", err)
		}
	}
	if !slices.ContainsFunc(s.task.Tensors, api.TensorSchema.IsServedFrozen) ||
		s.next.Frozen != nil && s.directory.hasFile(*s.next.Frozen) {
		return nil
	}
	body, err := s.source.ExportFrozenTensors(ctx)
	if err == nil {
		s.next.Frozen = &api.File{}
		*s.next.Frozen, err = s.directory.writeFile(body)
	}
	if err != nil {
		return fmt.Errorf("the frozen tensors: %w", err)
	}
	return nil
}

func (s *pass) encodeInitialModel(ctx context.Context) ([]byte, error) {
	reference, err := s.source.ExportReference(ctx)
	if err != nil {
		return nil, err
	}
	parameters, err := client.DecodeParameters(s.task, reference)
	if err != nil {
		return nil, err
	}
	dtype, _ := tensor.GetDType(s.options.Encoding) // Open has validated it.
	var builder tensor.Builder
	for _, t := range s.task.Tensors {
		if t.Trainable {
			values := parameters[t.Name]
			servedDType := task.SelectServedDType(dtype, t.Shape, t.Statistic != "", tensor.HasRowOutliers(t.Shape, values))
			builder.AddFloats(t.Name, t.Shape, values, servedDType)
		}
	}
	return builder.Encode(), nil
}

// mayPublish is the privacy rule for head, the served model of the group id.
func (s *pass) mayPublish(id uint64, head api.Head) bool {
	switch {
	case head.Entry == "" || s.isWithdrawn(head.Entry):
		return false
	case s.task.Privacy != nil:
		return head.Version > s.previous.LatestVersions[id] || s.next.FindGroup(id) == nil
	case head.ContributionVersion > 0 && head.Version == s.publishedVersions[id] && head.Version == s.next.LatestVersions[id]:
		// A copy of the last public model reveals nothing more.
		published := s.next.FindGroup(id)
		return published == nil || published.Version < head.Version
	}
	return head.ContributionVersion > s.next.LatestVersions[id]
}

// recordPublication reports whether head may become public. A concurrent publisher can have preceded this one.
func (s *pass) recordPublication(ctx context.Context, id uint64, head api.Head) (bool, error) {
	if s.task.Privacy != nil {
		return true, nil
	}
	switch err := s.source.RecordPublication(ctx, id, head); {
	case client.HasCode(err, api.CodeOperationRejected):
		return false, nil
	case client.HasCode(err, api.CodeNotFound):
		// A node of release 0.4.0 keeps no record.
		return true, nil
	default:
		return err == nil, err
	}
}

// withholdModel lists the group id in the result, if its served model head is later than its published one.
func (s *pass) withholdModel(id uint64, head api.Head) {
	if published := s.next.FindGroup(id); head.Entry != "" && (published == nil || head.Version > published.Version) {
		s.result.WithheldGroups = append(s.result.WithheldGroups, id)
	}
}

func (s *pass) publishGroup(ctx context.Context, group api.Group, replacesModels bool) error {
	if !s.mayPublish(group.ID, group.Head) {
		s.withholdModel(group.ID, group.Head)
		return nil
	}
	if s.next.FindGroup(group.ID) != nil && !replacesModels {
		return nil
	}
	// Without running statistics the served model is the public one, and a node has its body in a cache.
	exportModel := s.source.ExportTrainableTensors
	if slices.ContainsFunc(s.task.Tensors, func(schema api.TensorSchema) bool { return schema.Statistic != "" }) {
		exportModel = s.source.ExportPublicModel
	}
	// The group can have released another model, or have been merged, since it was listed.
	model, err := exportModel(ctx, group.ID, s.options.Encoding)
	if err != nil || model.Group != group.ID {
		return err
	}
	isPermitted := s.mayPublish(group.ID, model.Head)
	if isPermitted {
		if isPermitted, err = s.recordPublication(ctx, group.ID, model.Head); err != nil {
			return err
		}
	}
	if !isPermitted {
		s.withholdModel(group.ID, model.Head)
		return nil
	}
	file, err := s.directory.writeFile(model.Body)
	if err != nil {
		return err
	}
	s.next.Groups = slices.DeleteFunc(s.next.Groups, func(other api.PublishedGroup) bool { return other.ID == group.ID })
	s.next.Groups = append(s.next.Groups, api.PublishedGroup{
		ID: group.ID, Version: model.Head.Version, Entry: model.Head.Entry, Model: file,
	})
	s.next.LatestVersions[group.ID] = max(s.next.LatestVersions[group.ID], model.Head.Version)
	// The child of a split can serve an entry of its parent, which a restore must withdraw too.
	s.next.LatestVersions[api.GetEntryGroup(model.Head.Entry)] += 0
	s.result.UpdatedGroups = append(s.result.UpdatedGroups, group.ID)
	return nil
}

func (s *pass) isLive(id uint64) bool {
	return slices.ContainsFunc(s.live, func(group api.Group) bool { return group.ID == id })
}

// commitManifest does not write a manifest that only reorders the locales' groups, unless updatesLocales is set.
func (s *pass) commitManifest(ctx context.Context, updatesLocales bool) error {
	if updatesLocales || !reflect.DeepEqual(s.next, s.previous) {
		s.next.Locales, s.next.UnpublishedLocales = rankLocales(&s.next, s.live, s.previous.Locales)
	}
	s.result.Sequence, s.result.GroupCount = s.previous.Sequence, len(s.next.Groups)
	if reflect.DeepEqual(s.next, s.previous) {
		return nil
	}
	if latest, err := s.source.GetTask(ctx); err != nil {
		return err
	} else if latest.TaskID != s.task.TaskID {
		return fmt.Errorf("task %s has replaced task %s during the downloads", latest.TaskID, s.task.TaskID)
	}
	// The clock continues the sequence after the loss of the directory.
	s.next.Sequence = max(s.previous.Sequence+1, uint64(time.Now().UnixMilli()))
	s.result.Sequence, s.result.IsChanged = s.next.Sequence, true
	return s.directory.replaceManifest(&s.previous, &s.next)
}
