package segment

func (b *blockWriter) SyncData() error {
	if isPlanted("no fsync of payloads and blobs") {
		return nil
	}
	return b.File.SyncData()
}
