# Numbered cameras hid each other's failures

- **Found by:** An independent, model-run test of the status page.
- **Symptom:** With `camera-1.ts` to `camera-3.ts`, the page said "Healthy" after two recorders were killed. A clean stop of
  the third raised an alert.
- **Cause:** The paths give one feed name, as the parts of a series do. A feed counted as stopped only without any open file,
  and any overlap made it a series.
- **Fix:** The name cannot tell the two cases apart, so `FeedSources` goes by behavior. A file that ends abnormally beside an
  open neighbor becomes a stopped feed of its own. An overlap makes a series only if the earlier file ends within 10 s.
- **Cost:** A changed rule in log version 5. If the first part of a numbered series ends abnormally after the second has
  started, its alert stays until it is dismissed.
- **Test:** `FeedEditorTest#numberedCamerasDoNotHideEachOther` and `overlappingPartsFormOneSeries`.
